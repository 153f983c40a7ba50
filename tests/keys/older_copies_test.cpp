// A relay that is given its cluster's keyrings in any order, across restarts and mistakes.
#include <gmock/gmock.h>

#include "keys/key_files.h"
#include "site/program.h"

namespace leash {
namespace {

class OlderCopies : public testing::Test {
 protected:
  // As after a restart.
  bool starts_with(const io::Keyring& keyring) const {
    EXPECT_TRUE(io::write_keyring(file, keyring));
    return io::read_keyring_to_start(file).has_value();
  }
  static io::Keyring rotated(io::Keyring keyring) {
    keyring.secrets.push_back(io::random_secret());
    return keyring;
  }
  static io::Keyring retired(io::Keyring keyring) {
    io::retire_secrets(keyring);
    return keyring;
  }

  test::Folder folder;
  const std::filesystem::path file = folder / "keyring.toml";
  const std::filesystem::path notes = folder / "keyring.toml.revoked";
  const io::Keyring first = io::new_keyring();
  const io::Keyring both = rotated(first);
};

TEST_F(OlderCopies, AreRefusedAndNewerOnesTakenWhicheverWereMissed) {
  std::vector<io::Keyring> history{first, both, retired(both)};
  history.push_back(history.back());
  history.back().nodes["a"] = {
      .secret_id = io::secret_id(both.secrets.back()), .issued = 1, .revoked = 1};
  for (const auto change : {rotated, rotated, retired, rotated, retired}) {
    history.push_back(change(history.back()));
  }
  for (std::size_t had = 0; had < history.size(); ++had) {
    for (std::size_t given = 0; given < history.size(); ++given) {
      std::filesystem::remove(notes);
      ASSERT_TRUE(starts_with(history[had]));
      EXPECT_EQ(starts_with(history[given]), given >= had) << had << " then " << given;
      std::filesystem::remove(notes);
      EXPECT_EQ(io::read_keyring(file, {}, history[had]).has_value(), given >= had)
          << had << " in use, then " << given;
    }
  }
}

TEST_F(OlderCopies, AreStillKnownAfterAnotherClustersKeyring) {
  const io::Keyring newest = retired(both);
  const io::Keyring other = io::new_keyring();
  ASSERT_TRUE(starts_with(newest) && starts_with(other));
  EXPECT_FALSE(starts_with(first));
  EXPECT_FALSE(starts_with(both));
  EXPECT_TRUE(starts_with(newest));
  EXPECT_FALSE(starts_with(first));
  EXPECT_TRUE(starts_with(other));
}

// Those releases left no entry for a retired secret.
TEST_F(OlderCopies, AreKnownAfterARetirementByAnOlderRelease) {
  const io::Keyring newest{.secrets = {both.secrets.back()}};
  ASSERT_TRUE(starts_with(newest));
  EXPECT_FALSE(starts_with(both));

  std::filesystem::remove(notes);
  ASSERT_TRUE(starts_with(both) && starts_with(newest));
  EXPECT_FALSE(starts_with(first));

  std::ofstream(notes) << fmt::format("nodes = []\nsecret_ids = ['{:08x}', '{:08x}']",
                                      io::secret_id(both.secrets[0]),
                                      io::secret_id(both.secrets[1]));
  ASSERT_TRUE(starts_with(newest));
  EXPECT_FALSE(starts_with(first));
}

}  // namespace
}  // namespace leash
