#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <list>
#include <span>

#include "io/net/dtls.h"
#include "io/peer.h"
#include "keys/key_files.h"

namespace leash::io {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr Duration kQuickly = 1500ms;

class Keys : public WithRelay {
 protected:
  void reload() { relay.network.set_credentials(RelayKeys{"relay-a", keyring}); }

  // The relay's warning.
  std::string refusal_of(const NodeKey& key) {
    Peer node(loop, key);
    relay.warnings.clear();
    node.network.dial(relay.address());
    EXPECT_TRUE(run_until(loop, [&] { return !relay.warnings.empty(); }));
    EXPECT_TRUE(node.links.empty());
    return relay.warnings;
  }
};

TEST_F(Keys, AStolenKeyCanChangeNoPartOfItsIdentity) {
  key_of("other");
  const NodeKey stolen = key_of("picker");
  for (const wire::Identity& wish : {
           wire::Identity{.name = "other"},
           wire::Identity{.name = "picker", .role = wire::Role::kServer},
           wire::Identity{.name = "picker", .role = wire::Role::kRelay},
           wire::Identity{.name = "picker", .weight = 1000},
           wire::Identity{.name = "picker", .generation = 2},
       }) {
    EXPECT_THAT(refusal_of({{wish, stolen.claim.secret_id}, stolen.key}),
                HasSubstr("its key file was changed"));
  }
  EXPECT_EQ(relay.network.stats().handshakes, 0U);
}

TEST_F(Keys, AnotherClustersKeyIsRefused) {
  EXPECT_THAT(refusal_of(derive_key(random_secret(), {.name = "picker"})),
              HasSubstr("another keyring"));
}

TEST_F(Keys, RevokingEndsThatNodesLinkAndNoOther) {
  const NodeKey stolen = key_of("picker");
  Peer thief(loop, stolen);
  Peer other(loop, key_of("other"));
  join(thief, relay);
  const LinkId kept = join(other, relay);
  Peer idle_thief(loop, stolen);
  const LinkId unused = idle_thief.network.dial(relay.address());
  ASSERT_TRUE(run_until(loop, [&] { return idle_thief.links.contains(unused); }));

  keyring.nodes["picker"].revoked = 1;
  reload();
  idle_thief.network.send(unused, "a session kept in reserve");
  EXPECT_TRUE(say(other, kept, relay, "still here"));
  ASSERT_EQ(relay.links.size(), 1U);
  EXPECT_EQ(relay.links.begin()->second.name, "other");
  EXPECT_THAT(refusal_of(stolen), HasSubstr("revoked"));

  Peer owner(loop, key_of("picker"));
  join(owner, relay);
}

TEST_F(Keys, ASecretIsReplacedWhileNodesStayLinked) {
  const NodeKey old_key = key_of("picker");
  Peer robot(loop, old_key);
  const LinkId old_link = join(robot, relay);
  keyring.secrets.push_back(random_secret());
  reload();
  EXPECT_TRUE(say(robot, old_link, relay, "under the old secret"));

  robot.network.set_credentials(key_of("picker"), kQuickly);
  ASSERT_TRUE(run_until(loop, [&] { return robot.links.empty(); }));
  const LinkId new_link = join(robot, relay);
  keyring.secrets.erase(keyring.secrets.begin());
  reload();
  EXPECT_TRUE(say(robot, new_link, relay, "under the new secret"));
  EXPECT_THAT(refusal_of(old_key), HasSubstr("retired"));
}

TEST_F(Keys, ANodeKeepsItsLinkUntilTheRelayTakesItsNewKey) {
  Peer robot(loop, key_of("picker"));
  const LinkId link = join(robot, relay);
  keyring.secrets.push_back(random_secret());
  robot.network.set_credentials(key_of("picker"), kQuickly);
  ASSERT_TRUE(run_until(loop, [&] { return !relay.warnings.empty(); }));
  EXPECT_TRUE(say(robot, link, relay, "the relay lacks the new secret"));
  reload();
  EXPECT_TRUE(run_until(loop, [&] { return robot.links.empty(); }));
}

TEST_F(Keys, ALinkUnderAnOldKeyEndsOnceAnotherRelayTakesTheNewOne) {
  Peer robot(loop, key_of("picker"));
  const LinkId stolen = join(robot, relay);
  keyring.secrets.push_back(random_secret());
  Peer rightful(loop, RelayKeys{"relay-b", keyring});
  robot.network.set_credentials(key_of("picker"), kQuickly);
  const Instant late = loop.clock().now() + kQuickly;
  ASSERT_TRUE(run_until(
      loop, [&] { return loop.clock().now() > late && robot.network.is_doubted(stolen); }));
  ASSERT_TRUE(say(robot, stolen, relay, "no other relay has been tried"));

  const LinkId kept = join(robot, rightful);
  EXPECT_TRUE(run_until(loop, [&] { return !robot.links.contains(stolen); }));
  EXPECT_TRUE(say(robot, kept, rightful, "under the new key"));
  EXPECT_FALSE(robot.network.is_doubted(kept));
}

TEST_F(Keys, NodesWhoseKeysChangeAtOnceDoNotRenewTheirLinksAtOnce) {
  std::list<Peer> servers;
  for (int i = 0; i < 12; ++i)
    join(servers.emplace_back(loop, key_of(fmt::format("{}", i))), relay);
  int at_once = 0;
  for (int i = 0; Peer & server : servers) {
    server.socket.tap = [&](std::string_view /*burst*/) { return ++at_once > 0; };
    server.network.set_credentials(key_of(fmt::format("{}", i++)), kQuickly);
  }
  EXPECT_EQ(at_once, 0);
  for (Peer& server : servers) EXPECT_TRUE(run_until(loop, [&] { return server.links.empty(); }));
}

TEST_F(Keys, AHandshakeUnderWayDoesNotOutliveItsSecret) {
  keyring.secrets.push_back(random_secret());
  Peer dialler(loop, RelayKeys{"relay-b", keyring});
  relay.socket.tap = [&](std::string_view burst) {
    if (kind_of(burst) != PacketKind::kWelcome) return true;
    retire_secrets(keyring);
    dialler.network.set_credentials(RelayKeys{"relay-b", keyring});
    return true;
  };
  dialler.network.dial(relay.address());
  ASSERT_TRUE(run_until(loop, [&] { return !dialler.warnings.empty() || !dialler.links.empty(); }));
  EXPECT_EQ(keyring.secrets.size(), 1U);
  EXPECT_TRUE(dialler.links.empty());
}

TEST_F(Keys, RelaysWithOneSecretInCommonLink) {
  keyring.secrets.push_back(random_secret());
  Peer ahead(loop, RelayKeys{"relay-b", keyring});
  join(ahead, relay);
  join(relay, ahead);
}

TEST(Claims, HaveOneSpelling) {
  EXPECT_TRUE(parse_claim("robot 1.5 2 9f04c1d2 pickers:7"));
  for (const std::string_view text :
       {"", "robot", "robot 1.50 2 9f04c1d2 a", "robot nan 2 9f04c1d2 a", "robot 1e9 2 9f04c1d2 a",
        "robot 1 0 9f04c1d2 a", "robot 1 02 9f04c1d2 a", "robot 1 2 9F04C1D2 a",
        "admin 1 2 9f04c1d2 a", "robot 1 2 9f04c1d2 a b", "robot 1 2 9f04c1d2 a\n"}) {
    EXPECT_FALSE(parse_claim(text)) << text;
  }
}

// Keys in the field must outlive an upgrade. The values come from Python's hmac module.
TEST(Claims, DeriveTheSameKeyInEveryRelease) {
  const NodeKey key = derive_key(Secret{}, {.name = "picker", .weight = 1.5});
  EXPECT_EQ(to_string(key.claim), "robot 1.5 1 a7d165d0 picker");
  EXPECT_THAT(std::span(key.key).first(4), testing::ElementsAre(0xf5, 0x11, 0xf5, 0xe1));
}

class KeyFiles : public testing::Test {
 protected:
  ~KeyFiles() override {
    fs::remove(file);
    fs::remove(file.string() + ".revoked");
  }

  const fs::path file = fs::path(testing::TempDir()) / fmt::format("leash-key-{}", getpid());
  Keyring keyring = new_keyring();
  const NodeKey key = issue_key(keyring, R"(a"\'#)", wire::Role::kServer, 0.1).value();
};

TEST_F(KeyFiles, ReadAsTheyWereWritten) {
  ASSERT_TRUE(write_key(file, key));
  EXPECT_EQ(to_string(read_key(file).value().claim), to_string(key.claim));
  EXPECT_EQ(read_key(file).value().key, key.key);

  keyring.nodes.begin()->second.revoked = 1;
  ASSERT_TRUE(write_keyring(file, keyring));
  EXPECT_EQ(read_keyring(file).value().secrets, keyring.secrets);
  EXPECT_FALSE(admit(read_keyring(file).value(), key.claim));
  EXPECT_THAT(read_key(file).error().message, HasSubstr("this is a keyring"));
}

TEST_F(KeyFiles, SurviveAnEditorOnWindows) {
  ASSERT_TRUE(write_key(file, key));
  std::string text = "\xef\xbb\xbf";
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) text += line + "\r\n";
  std::ofstream(file) << text;
  EXPECT_EQ(read_key(file).value().key, key.key);
}

TEST_F(KeyFiles, AreNeverOpenToEveryone) {
  using enum fs::perms;
  ASSERT_TRUE(write_key(file, key));
  EXPECT_EQ(fs::status(file).permissions(), owner_read | owner_write);
  fs::permissions(file, group_read | others_read, fs::perm_options::add);
  EXPECT_THAT(read_key(file).error().message, HasSubstr("chmod"));
  ASSERT_TRUE(write_key(file, key));
  EXPECT_EQ(fs::status(file).permissions(), owner_read | owner_write | group_read);
}

}  // namespace
}  // namespace leash::io
