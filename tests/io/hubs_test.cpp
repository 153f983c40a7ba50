// Links under an estate's keys.
#include <gmock/gmock.h>

#include "io/net/dtls.h"
#include "io/peer.h"
#include "keys/estate.h"

namespace leash::io {
namespace {

class Hubs : public WithRelay {
 protected:
  NodeKey customers(const std::string& name) {
    NodeKey key = issue_key(estate, name, wire::Role::kRobot).value();
    add_spares(key, later_secrets(root, estate).value());
    return key;
  }
  bool is_refused(const NodeKey& key, Peer& by) {
    const std::uint64_t before = by.network.stats().refused_handshakes;
    Peer node(loop, key);
    node.network.dial(by.address());
    run_until(loop, [&] {
      return by.network.stats().refused_handshakes > before || !node.links.empty();
    });
    return node.links.empty();
  }

  Secret root = random_secret();
  Keyring estate{.secrets = {nth_secret(root, 0)}, .hubs = {"127.0.0.1:7300"}};
  Peer hub{loop, RelayKeys{"hub-a", keyring, estate, true}};
};

TEST_F(Hubs, NamesakesAtTwoSitesKeepTheirLinks) {
  Peer one(loop, customers("c1/tray"));
  Peer other(loop, customers("c2/tray"));
  join(one, hub);
  join(other, hub);
  ASSERT_EQ(hub.links.size(), 2U);
  EXPECT_EQ(hub.links.begin()->second.site, "c1");
  EXPECT_EQ(hub.links.rbegin()->second.site, "c2");
  EXPECT_EQ(one.links.begin()->second.name, "hub-a");
}

TEST_F(Hubs, AKeyOpensNoOtherSiteOrRole) {
  const NodeKey own = customers("c1/tray");
  for (const wire::Identity& other :
       {customers("c2/tray").claim.identity,
        {.name = "c1/tray", .role = wire::Role::kOperator, .site = "c1"},
        {.name = "hub-b", .role = wire::Role::kRelay, .site = "*"},
        {.name = "c1/tray"}}) {
    NodeKey edited = own;
    edited.claim.identity = other;
    EXPECT_TRUE(is_refused(edited, hub)) << to_string(edited.claim);
  }
  EXPECT_TRUE(is_refused(own, relay)) << "that is no hub";
  EXPECT_TRUE(is_refused(key_of("c2/tray"), hub)) << "from the hub's own keyring";
  EXPECT_FALSE(is_refused(key_of("tray"), hub));
  EXPECT_FALSE(is_refused(own, hub));
}

TEST_F(Hubs, AHubThatStartsTakesNoCustomerUntilItHasAnothersList) {
  const NodeKey stolen = customers("c1/stolen");
  const NodeKey rightful = customers("c1/tray");
  Peer restored(loop, RelayKeys{"hub-b", new_keyring(), estate});
  revoke_all_keys(estate.nodes.at("c1/stolen"), 1000);
  hub.network.set_credentials(RelayKeys{"hub-a", keyring, estate, true});
  ASSERT_TRUE(say(restored, restored.network.dial_at(wire::kEstate, restored.address()), restored,
                  "to itself"));
  EXPECT_TRUE(is_refused(rightful, restored));
  EXPECT_THAT(restored.warnings, testing::HasSubstr("has yet to hear from another"));

  ASSERT_TRUE(say(hub, hub.network.dial_at(wire::kEstate, restored.address()), restored, "hello"));
  EXPECT_EQ(restored.links.at(restored.last_link).site, wire::kEstate);
  EXPECT_FALSE(is_refused(rightful, restored));
  EXPECT_TRUE(is_refused(stolen, restored));
}

TEST_F(Hubs, ARobotThatHasMetTheNextSecretLeavesAStolenHubForGood) {
  const NodeKey key = customers("c1/tray");
  Peer robot(loop, key);
  join(robot, hub);
  for (int i = 0; i < 2; ++i) estate.secrets.push_back(later_secrets(root, estate)->front());
  Peer mended(loop, RelayKeys{"hub-b", keyring, estate, true});
  std::uint32_t taken = 0;
  robot.network.on_spare_taken([&](const NodeKey& now) { taken = now.claim.secret_id; });
  join(robot, mended);
  EXPECT_EQ(taken, secret_ids(estate).back());
  robot.network.set_credentials(key, 300ms);  // As on a reload of the same file.
  EXPECT_TRUE(run_until(loop, [&] { return hub.network.stats().refused_handshakes > 0; }));
  EXPECT_TRUE(run_until(loop, [&] { return robot.links.size() == 1; }));
  EXPECT_EQ(robot.links.begin()->second.name, "hub-b");
}

TEST_F(Hubs, ACustomerRestsBetweenDialsOfASilentHubUntilItHasReachedThatHub) {
  bool may_have_rested = false;  // The machine stalled for as long as the shortest rest.
  const auto redials_at_once = [&](Peer& robot) {
    int hellos = 0;
    robot.socket.tap = [&](std::string_view packet) {
      hellos += kind_of(packet) == PacketKind::kHello ? 1 : 0;
      return false;
    };
    const LinkId unanswered = robot.network.dial(hub.address());
    EXPECT_TRUE(run_until(loop, [&] { return hellos >= 2; }));
    const int before = hellos;
    const Instant gave_up = loop.clock().now();
    robot.network.close(unanswered);
    const LinkId link = robot.network.dial(hub.address());
    const bool at_once = hellos > before;
    may_have_rested = loop.clock().now() - gave_up >= 1s;
    robot.socket.tap = {};
    EXPECT_TRUE(say(robot, link, hub, fmt::format("hello {}", ++joins)));
    EXPECT_TRUE(at_once || loop.clock().now() - gave_up >= 1s);
    robot.network.close(link);
    return at_once;
  };
  Peer customer(loop, customers("c1/tray"));
  EXPECT_TRUE(!redials_at_once(customer) || may_have_rested);
  EXPECT_TRUE(redials_at_once(customer));
  Peer own(loop, key_of("tray"));
  EXPECT_TRUE(redials_at_once(own));
}

}  // namespace
}  // namespace leash::io
