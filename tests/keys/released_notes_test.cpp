// The notes that release 0.4.0 wrote still say all that they said, and are written as they were.
#include <gmock/gmock.h>

#include "keys/issued_names.h"
#include "keys/key_files.h"
#include "keys/key_note.h"
#include "keys/withdrawal_note.h"
#include "site/program.h"

namespace leash::io {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class ReleasedNotes : public testing::Test {
 protected:
  ReleasedNotes() {
    for (const fs::directory_entry& file : fs::directory_iterator(released)) {
      const fs::path copy = folder / file.path().filename();
      fs::copy_file(file, copy);
      fs::permissions(copy, fs::perms::owner_read | fs::perms::owner_write);
    }
  }
  [[nodiscard]] Claim claim(const std::string& file) const {
    return read_key(folder / file).value().claim;
  }
  [[nodiscard]] bool is_as_released(const std::string& file) const {
    return test::text_of(folder / file) == test::text_of(released / file);
  }

  const fs::path released = LEASH_SOURCE_DIR "/tests/release-0.4.0/notes";
  test::Folder folder;
  const fs::path keyring = folder / "keyring.toml";
  const fs::path key = folder / "server-1.key";
};

TEST_F(ReleasedNotes, OnAKeyring) {
  EXPECT_TRUE(read_keyring_to_start(keyring));
  fs::remove(folder / "keyring.toml.revoked");
  EXPECT_TRUE(read_keyring_to_start(keyring));
  EXPECT_TRUE(is_as_released("keyring.toml.revoked"));
  fs::rename(folder / "older-keyring.toml", keyring);
  EXPECT_THAT(read_keyring_to_start(keyring).error().message, HasSubstr("revokes stolen"));
}

TEST_F(ReleasedNotes, OnIssuedNames) {
  const HighWaterMark note = IssuedNames::beside(keyring);
  IssuedNames all = IssuedNames::in(read_keyring(keyring).value());
  EXPECT_EQ(note.read(), all);
  ASSERT_TRUE(note.raise({{{"server-1", 1}, {"newcomer", 1}}}));
  all.generations["newcomer"] = 1;
  EXPECT_EQ(note.read(), all);
}

TEST_F(ReleasedNotes, OnATakenKey) {
  const wire::Identity newest = claim("server-1.key").identity;
  EXPECT_TRUE(check_not_superseded(key, newest, 0));
  EXPECT_FALSE(check_not_superseded(key, claim("older-server-1.key").identity, 0));
  KeyNoter(key, {})({.name = newest.name, .generation = 2});
  EXPECT_TRUE(is_as_released("server-1.key.taken"));
  fs::remove(folder / "server-1.key.taken");
  KeyNoter(key, {})(newest);
  EXPECT_TRUE(is_as_released("server-1.key.taken"));
}

TEST_F(ReleasedNotes, OnWithdrawals) {
  const std::uint32_t secret = claim("server-1.key").secret_id;
  const WithdrawalList list = WithdrawalNote(key, {}).read(secret);
  EXPECT_EQ(list, seal_withdrawals(read_keyring(keyring).value()));
  WithdrawalNote(key, {}).write(secret, {.id = 1, .rank = list.rank - 1, .sealed = "earlier"});
  EXPECT_TRUE(is_as_released("server-1.key.withdrawn"));
  fs::remove(folder / "server-1.key.withdrawn");
  WithdrawalNote(key, {}).write(secret, list);
  EXPECT_TRUE(is_as_released("server-1.key.withdrawn"));
}

}  // namespace
}  // namespace leash::io
