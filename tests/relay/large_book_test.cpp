// A book of 25 kB crosses lines whose queues hold half of that.
#include "relay/ordered_site.h"
#include "rig/shaped_link.h"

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

}  // namespace
}  // namespace leash::relay
