// What an estate's keyring admits, and what one customer's key says of another's.
#include "keys/estate.h"

#include <gmock/gmock.h>

#include "keys/withdrawals.h"

namespace leash::io {
namespace {

class Estate : public testing::Test {
 protected:
  NodeKey robot(const std::string& name) {
    NodeKey key = issue_key(estate, name, wire::Role::kRobot).value();
    add_spares(key, later_secrets(root, estate).value());
    return key;
  }
  // As a hub finds it from the text of a handshake.
  Result<Secret> key_behind(const std::string& text) {
    return parse_claim(text).and_then([&](const Claim& claim) {
      return admit(estate, claim).map([&](const Secret& secret) {
        return derive_key(secret, claim.identity).key;
      });
    });
  }
  void rotate() { estate.secrets.push_back(later_secrets(root, estate)->front()); }

  Secret root = random_secret();
  Keyring estate{.secrets = {nth_secret(root, 0)}, .hubs = {"127.0.0.1:7300"}};
};

TEST_F(Estate, AClaimCarriesItsSiteAndNamesakesHaveDifferentKeys) {
  const NodeKey one = robot("c1/tray");
  const NodeKey other = robot("c2/tray");
  EXPECT_EQ(parse_claim(to_string(one.claim))->identity.site, "c1");
  EXPECT_EQ(key_behind(to_string(one.claim)).value(), one.key);
  EXPECT_NE(one.key, other.key);
  EXPECT_NE(site_secrets(estate, "c1"), site_secrets(estate, "c2"));
  EXPECT_NE(site_secrets(estate, "c1"), estate.secrets);
}

TEST_F(Estate, ASiteHasOnlyRobotsAndOperators) {
  const auto admits = [&](const std::string& role, const std::string& name) {
    return key_behind(fmt::format("{} 1 1 {:08x} {}", role, secret_ids(estate)[0], name))
        .has_value();
  };
  EXPECT_TRUE(admits("estate robot", "c1/x"));
  EXPECT_TRUE(admits("estate operator", "c1/x"));
  EXPECT_TRUE(admits("estate operator", "x"));
  EXPECT_TRUE(admits("estate relay", "x"));
  for (const std::string name : {"x", "/x", "*/x", "c1/", "c1/c2/x", "../x"})
    EXPECT_FALSE(admits("estate robot", name)) << name;
  for (const std::string name : {"/x", "*/x"}) EXPECT_FALSE(admits("estate operator", name));
  EXPECT_FALSE(admits("estate relay", "c1/x"));
  for (const std::string name : {"x", "c1/x"}) {
    EXPECT_FALSE(admits("estate server", name));
    EXPECT_FALSE(admits("estate pool", name + " 1"));
    for (const std::string role : {"robot", "relay", "operator"}) EXPECT_FALSE(admits(role, name));
  }
}

TEST_F(Estate, AClusterAdmitsNoClaimOfAnEstate) {
  const NodeKey key = robot("c1/tray");
  estate.hubs.clear();
  EXPECT_FALSE(key_behind(to_string(key.claim)));
}

TEST_F(Estate, OneEntryRevokesASiteAndNoOther) {
  const Keyring before = estate;
  const NodeKey gone = robot("c1/tray");
  const NodeKey stays = robot("c10/tray");
  estate.nodes.clear();
  revoke_all_keys(estate.nodes[site_entry("c1")], 1000);
  HeardWithdrawals heard;
  heard.set_keyring(before);
  EXPECT_TRUE(heard.take(before, seal_withdrawals(estate).sealed));
  EXPECT_FALSE(admit(estate, gone.claim));
  EXPECT_FALSE(heard.check(gone.claim));
  for (const NodeKey& key : {stays, robot("c1/later")}) {
    EXPECT_TRUE(admit(estate, key.claim));
    EXPECT_TRUE(heard.check(key.claim));
  }
}

TEST_F(Estate, AHubPassesOnWhatARestoredMasterHasForgotten) {
  const NodeKey first = robot("c1/tray");
  const NodeKey second = robot("c2/tray");
  HeardWithdrawals hub;
  hub.set_keyring(estate);
  for (const NodeKey& key : {first, second}) {
    Keyring master = estate;
    revoke_all_keys(master.nodes.at(key.claim.identity.name), 1000);
    hub.take(estate, seal_withdrawals(master).sealed);
  }
  hub.set_keyring(estate);
  HeardWithdrawals next;
  next.set_keyring(estate);
  next.take(estate, hub.latest().sealed);
  EXPECT_FALSE(next.check(first.claim));
  EXPECT_FALSE(next.check(second.claim));
}

// The hub cannot seal with the next secret, to which the robot has a spare.
TEST_F(Estate, AHubWithEntriesOfItsOwnKeepsARevocationForTheSecretThatItHasYetToLoad) {
  NodeKey stolen = robot("c1/tray");
  NodeKey rightful = robot("c2/tray");
  Keyring running = estate;
  rotate();
  Keyring installed = estate;
  for (Keyring* own : {&running, &installed}) own->nodes[kVotersEntry].revoked = 1;
  revoke_all_keys(estate.nodes.at("c1/tray"), 1000);
  const auto passed_on = [](const Keyring& own, const std::string& sealed) {
    HeardWithdrawals hub;
    hub.set_keyring(own);
    hub.take(own, sealed);
    hub.set_keyring(own);
    return hub;
  };
  const HeardWithdrawals told = passed_on(running, seal_withdrawals(estate).sealed);
  const HeardWithdrawals other = passed_on(running, told.latest().sealed);
  const HeardWithdrawals restarted = passed_on(installed, other.latest().sealed);
  for (NodeKey* key : {&stolen, &rightful}) ASSERT_TRUE(key->advance_to(secret_ids(estate)[1]));
  EXPECT_FALSE(restarted.check(stolen.claim));
  EXPECT_TRUE(restarted.check(rightful.claim));
  EXPECT_TRUE(other.revokes(running, kVotersEntry, 1));
}

TEST_F(Estate, AChangeOfVotersIsNewsOnlyToAHub) {
  const Keyring archives = new_keyring();
  Keyring earlier = archives;
  Keyring later = archives;
  earlier.nodes[kVotersEntry].revoked = 0;
  later.nodes[kVotersEntry].revoked = 1;
  EXPECT_TRUE(HeardWithdrawals().take(earlier, seal_withdrawals(later).sealed));
  EXPECT_FALSE(HeardWithdrawals().take(archives, seal_withdrawals(later).sealed));
}

TEST_F(Estate, AKeyOutlastsAsManySecretsAsItHasSparesAndNeverGoesBack) {
  NodeKey key = robot("c1/tray");
  NodeKey asleep = key;
  for (std::size_t i = 0; i < kSpares; ++i) {
    const Claim last = key.claim;
    rotate();
    retire_secrets(estate);
    EXPECT_FALSE(admit(estate, last));
    ASSERT_TRUE(key.advance_to(secret_ids(estate)[0]));
    EXPECT_EQ(key_behind(to_string(key.claim)).value(), key.key);
    EXPECT_FALSE(key.advance_to(last.secret_id));
  }
  ASSERT_TRUE(asleep.advance_to(secret_ids(estate)[0]));
  EXPECT_EQ(asleep.key, key.key);
  EXPECT_FALSE(later_secrets(random_secret(), estate));
}

}  // namespace
}  // namespace leash::io
