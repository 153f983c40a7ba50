// A book of 25 kB crosses lines whose queues hold half of that.
#include "relay/ordered_site.h"
#include "rig/shaped_link.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::relay {
namespace {

class LargeBook : public Orders {
 protected:
  LargeBook() {
    start("a", {"a"});
    wire::Order limit = hold();
    limit.set_kind(wire::Order::LIMIT);
    limit.set_limit_um_s(1);
    limit.mutable_given()->set_why(std::string(480, 'x'));
    for (int i = 0; i < 50; ++i) run({.give = limit});
  }

  void expect_it_back_from(rig::Port& carrier) {
    board_.run_for(2s);
    carrier.send_over(line_, "a");
    hosts_["a"].disk.Clear();
    start("a", {"a"});
    EXPECT_TRUE(board_.run_until([&] { return view("a").in_force.size() == 50; }));
  }

  rig::ShapedLink line_{board_, {.mbit_s = 2, .queue = 10}};
};

TEST_F(LargeBook, KeepsNoOperatorFromHoldingOrListing) {
  rig::Port& far = board_.add("far", wire::Role::kOperator);
  orders::Messenger messenger({{"", {"a"}}}, far);
  far.plug(messenger);
  hosts_["a"].port->send_over(line_, "far");
  messenger.begin(board_.now(), {.give = hold("far")});
  ASSERT_TRUE(board_.run_until([&] { return messenger.done(); }, 200ms));
  EXPECT_TRUE(messenger.findings().at(0).durable());
  messenger.begin(board_.now(), {});
  ASSERT_TRUE(board_.run_until([&] { return messenger.done(); }, 2s));
  EXPECT_EQ(messenger.findings().at(0).book.orders().size(), 51);
}

TEST_F(LargeBook, ReachesAnotherRelay) {
  hosts_["a"].port->send_over(line_, "b");
  start("b", {"a"}, CatchUp::kRelays);
  EXPECT_TRUE(board_.run_until([&] { return !view("b").catching_up; }, 3s));
  EXPECT_EQ(view("b").in_force.size(), 50);
}

TEST_F(LargeBook, ComesBackFromAServer) {
  rig::TestServer server(board_, {.name = "gpu", .relays = {"a"}});
  expect_it_back_from(server.port);
}

TEST_F(LargeBook, ComesBackFromARobot) {
  rig::TestRobot robot(board_, "robot", {}, {"a"});
  robot::Obedience obedience({.restrain = [](const auto&) {}}, robot.pilot(), [](Instant) {});
  robot.logic().obey(obedience);
  expect_it_back_from(robot.port);
}

}  // namespace
}  // namespace leash::relay
