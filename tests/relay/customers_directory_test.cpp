// What a hub's directory tells a customer's robot of the versions that robots are pinned to.
#include <gmock/gmock.h>

#include <set>

#include "relay/relay.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::relay {
namespace {

// A second hub of the zone, which says that it steers many robots, and a few on rare versions.
class CrowdedHub final : public wire::Node {
 public:
  explicit CrowdedHub(rig::Port& port) : port_(port) {
    port.plug(*this);
    port.dial("hub");
  }

  void on_link_up(Instant now, LinkId link, const wire::Identity& /*peer*/) override {
    if (!channel_) channel_.emplace(port_, link);
    next_ = now;
  }
  void on_link_down(Instant /*now*/, LinkId /*link*/) override {}
  void on_datagram(Instant /*now*/, LinkId /*link*/, std::string_view /*datagram*/) override {}
  void on_timer(Instant now) override {
    wire::Envelope message;
    wire::Census& census = *message.mutable_hello()->mutable_census();
    message.mutable_hello()->set_address("crowded");
    census.set_robots(1000);
    for (const auto& [name, lent] : {std::pair("usual", 200), {"shops", 2}, {"malls", 2}}) {
      wire::Census::Version& version = *census.add_versions();
      version.set_name(name);
      version.set_pinned(4);
      version.set_lent(lent);
    }
    channel_->send(message);
    next_ = now + 400ms;
  }
  [[nodiscard]] Instant next_timer() const override { return next_; }

 private:
  rig::Port& port_;
  std::optional<wire::Channel> channel_;
  Instant next_ = kNever;
};

// A robot that notes each version which it is told of.
class OverhearingRobot final : public wire::Node {
 public:
  OverhearingRobot(rig::Switchboard& board, const std::string& name, const std::string& site)
      : robot(board, name, {}, {"hub"}) {
    robot.port.set_site(site);
    robot.port.plug(*this);
  }

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override {
    robot.on_link_up(now, link, peer);
  }
  void on_link_down(Instant now, LinkId link) override { robot.on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    for (const char* version : {"shops", "malls"}) {
      if (datagram.find(version) != datagram.npos) told.insert(version);
    }
    robot.on_datagram(now, link, datagram);
  }
  void on_timer(Instant now) override { robot.on_timer(now); }
  [[nodiscard]] Instant next_timer() const override { return robot.next_timer(); }

  rig::TestRobot robot;
  std::set<std::string> told;
};

TEST(CustomersDirectory, NamesNoVersionButTheRobotsOwnPin) {
  rig::Switchboard board;
  rig::Port& port = board.add("hub", wire::Role::kRelay);
  Relay hub(board.now(), {.name = "hub", .address = "hub", .hubs = {"hub"}}, port, 1);
  port.plug(hub);
  const CrowdedHub crowded(board.add("crowded", wire::Role::kRelay));
  rig::TestServer server(board, {.name = "gpu", .relays = {"hub"}});
  server.warm_up();
  OverhearingRobot vendors(board, "test-rig", "");
  OverhearingRobot shops(board, "shop/tray", "shop");
  board.run_for(5s);
  EXPECT_THAT(vendors.told, testing::ElementsAre("malls", "shops"));
  EXPECT_THAT(shops.told, testing::IsEmpty());
  shops.robot.pilot().set_pin(board.now(), {.version = "shops"});
  board.run_for(2s);
  EXPECT_THAT(shops.told, testing::ElementsAre("shops"));
}

}  // namespace
}  // namespace leash::relay
