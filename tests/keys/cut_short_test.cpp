// Keyrings that were cut short, and the keyring and keys that release 0.1.0 wrote.
#include <gmock/gmock.h>

#include "keys/key_files.h"
#include "keys/keyring_notes.h"
#include "site/program.h"

namespace leash {
namespace {

namespace fs = std::filesystem;
using testing::EndsWith;
using testing::HasSubstr;

class OldKeyring : public testing::Test {
 protected:
  fs::path put(const std::string& name, const std::string& text) const {
    fs::path written = folder.write(name, text);
    fs::permissions(written, fs::perms::owner_read | fs::perms::owner_write);
    return written;
  }
  static std::string sample(const std::string& name) {
    return test::text_of(LEASH_SOURCE_DIR "/tests/release-0.1.0/" + name);
  }
  [[nodiscard]] io::NodeKey key(const std::string& name) const {
    return io::read_key(put(name, sample(name + ".key"))).value();
  }
  void expect_no_cut_admits_the_stolen_key(const std::string& text) const {
    for (std::size_t size = 0; size <= text.size(); ++size) {
      const Result<io::Keyring> cut = io::read_keyring(put("keyring.toml", text.substr(0, size)));
      ASSERT_EQ(cut.has_value(), size + 1 >= text.size()) << size;
      ASSERT_FALSE(cut && io::admit(*cut, stolen.claim)) << size;
    }
  }

  test::Folder folder;
  const std::string whole = sample("keyring.toml");
  const std::string cut_before_entry = whole.substr(0, whole.rfind("[[nodes]]"));
  const fs::path file = put("keyring.toml", whole);
  const fs::path notes = folder / "keyring.toml.revoked";
  const io::NodeKey stolen = key("stolen");
};

TEST_F(OldKeyring, OpensAndAdmitsItsKeys) {
  const io::Keyring keyring = io::read_keyring(file).value();
  EXPECT_EQ(keyring.nodes.size(), 4U);
  for (const io::NodeKey& node : {key("picker-1"), key("gpu-1")}) {
    const io::Secret secret = io::admit(keyring, node.claim).value();
    EXPECT_EQ(io::derive_key(secret, node.claim.identity).key, node.key);
  }
  EXPECT_FALSE(io::admit(keyring, stolen.claim));
}

TEST_F(OldKeyring, OnceLoadedIsRefusedWhereverItIsCut) {
  ASSERT_TRUE(io::read_keyring(file));
  expect_no_cut_admits_the_stolen_key(whole);
}

TEST_F(OldKeyring, OnceRewrittenIsRefusedWhereverItIsCutOnAnyMachine) {
  ASSERT_TRUE(io::write_keyring(file, io::read_keyring(file).value()));
  fs::remove(notes);
  expect_no_cut_admits_the_stolen_key(test::text_of(file));
}

TEST_F(OldKeyring, CutShortIsRefusedByARelayOnReloadAndRestartAndByTheCommands) {
  const fs::path config = folder.write(
      "relay.toml",
      "name = 'a'\naddress = '127.0.0.1:1'\nlisten = '127.0.0.1:0'\nhttp = '127.0.0.1:0'\n"
      "keyring = 'keyring.toml'");
  const auto refusal = HasSubstr("no longer revokes stolen");
  const test::Leash relay("relay " + config.string());
  const auto says = [&](const std::string& words) {
    return test::eventually([&] { return relay.output().find(words) != std::string::npos; });
  };
  ASSERT_TRUE(says("listens"));
  put("keyring.toml", cut_before_entry);
  EXPECT_THAT(test::run("relay " + config.string()), AllOf(refusal, EndsWith("exit 2")));
  EXPECT_THAT(test::run("keys rotate " + file.string()), AllOf(refusal, EndsWith("exit 2")));

  fs::remove(notes);  // As on a disk that the relay cannot write.
  relay.signal(SIGHUP);
  ASSERT_TRUE(says("kept the old keys"));
  EXPECT_THAT(relay.output(), refusal);
}

TEST_F(OldKeyring, WithNowhereForNotesStartsNoNodeWhereverItIsCut) {
  const fs::path nowhere = folder / "missing";
  setenv("STATE_DIRECTORY", nowhere.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  for (std::size_t size = 0; size <= whole.size(); ++size) {
    EXPECT_FALSE(io::read_keyring_to_start(put("keyring.toml", whole.substr(0, size)))) << size;
  }
  EXPECT_THAT(io::read_keyring_to_start(file).error().message, HasSubstr("STATE_DIRECTORY"));
  fs::create_directory(nowhere);
  EXPECT_TRUE(io::admit(io::read_keyring_to_start(file).value(), key("picker-1").claim));
  unsetenv("STATE_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
}

TEST(Notes, GoInTheLastOfSeveralStateDirectories) {
  setenv("STATE_DIRECTORY", "/a:/b", 1);  // NOLINT(concurrency-mt-unsafe)
  EXPECT_EQ(io::notes_on("/etc/robot.key", ".taken"), "/b/robot.key.taken");
  unsetenv("STATE_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
}

TEST_F(OldKeyring, GivesWayToAnotherClustersOnlyAtARestart) {
  const io::Keyring in_use = io::read_keyring(file).value();
  ASSERT_TRUE(io::write_keyring(file, io::new_keyring()));
  EXPECT_THAT(io::read_keyring(file, {}, in_use).error().message, HasSubstr("nothing in common"));
  EXPECT_TRUE(io::read_keyring_to_start(file));
  EXPECT_FALSE(io::read_keyring(put("keyring.toml", cut_before_entry)));
}

TEST_F(OldKeyring, HasADigestThatChangesOnlyWithWhatItAdmits) {
  io::Keyring keyring = io::read_keyring(file).value();
  const std::string before = io::digest(keyring);
  ASSERT_TRUE(io::issue_key(keyring, "new", wire::Role::kRobot));
  EXPECT_EQ(io::digest(keyring), before);
  keyring.nodes.at("new").revoked = 1;
  const std::string revoked = io::digest(keyring);
  EXPECT_NE(revoked, before);
  keyring.secrets.erase(keyring.secrets.begin());
  EXPECT_NE(io::digest(keyring), revoked);
}

}  // namespace
}  // namespace leash
