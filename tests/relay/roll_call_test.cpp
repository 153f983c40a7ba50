// What an operator's command makes of the relays' reports.
#include "relay/ordered_site.h"
#include "rig/test_robot.h"

namespace leash::relay {
namespace {

using Robot = orders::Findings::Robot;

class RollCall : public Orders {
 protected:
  void restart(const std::string& name) { start_with(name, {"a", "b"}, {.lists_operator = true}); }
};

TEST_F(RollCall, NamesARobotThatFellSilentBeforeTheRelaysRestarted) {
  restart("a");
  restart("b");
  rig::TestRobot robot(board_, "robot", {}, {"a"});
  board_.run_for(3s);
  robot.port.unplug();
  restart("a");
  restart("b");
  const orders::Findings found = run({.give = hold(), .roll_call = hold(), .wait = true});
  EXPECT_TRUE(found.durable() && found.robots.contains("robot"));
  EXPECT_FALSE(found.all_obey());
}

TEST_F(RollCall, ShowsADiskThatHangs) {
  Options options{.name = "a", .address = "a"};
  rig::Port& port = board_.add("a", wire::Role::kRelay);
  port.plug(hosts_["a"].relay.emplace(board_.now(), options, port, 1));
  EXPECT_FALSE(run({.give = hold()}).durable());
  EXPECT_THAT(view("a").disk_trouble, HasSubstr("does not answer"));
}

TEST_F(RollCall, WaitsForNoDeadRelayWithACopyThatNobodyAskedFor) {
  restart("a");
  restart("b");
  board_.run_for(1s);
  hosts_["b"].port->unplug();
  board_.run_for(4s);
  const Instant began = board_.now();
  run({.give = hold(), .unasked = true});
  EXPECT_LT(board_.now() - began, 100ms);
  EXPECT_EQ(view("a").in_force.size(), 1);
}

TEST_F(RollCall, FindsRoomForACopyInAFullBook) {
  start("a", {"a"});
  wire::Order order = hold();
  order.mutable_given()->set_why(std::string(orders::kMaxWhyBytes, 'w'));
  while (run({.give = order}).durable()) continue;
  order.set_first_by("night-shift");
  EXPECT_TRUE(run({.give = order}).durable());
}

// It answers each request with one report.
class Reporter final : public wire::Node {
 public:
  Reporter(rig::Switchboard& board, const std::string& name, wire::Role role = wire::Role::kRelay)
      : port(board.add(name, role)) {
    port.plug(*this);
    for (const char* relay : {"a", "b"}) {
      Holder& holder = *report.add_holders();
      holder.set_name(relay);
      holder.set_state(relay == name ? Holder::SAVED : Holder::UNHEARD);
    }
  }

  void on_link_up(Instant /*now*/, LinkId link, const wire::Identity& /*peer*/) override {
    channel_.emplace(port, link);
  }
  void on_link_down(Instant /*now*/, LinkId /*link*/) override {}
  void on_datagram(Instant now, LinkId /*link*/, std::string_view datagram) override {
    wire::Envelope message;
    if (channel_->receive(now, datagram, message) != wire::Channel::Received::kMessage) return;
    report.set_number(message.order_request().number());
    *message.mutable_order_report() = report;
    channel_->send(message);
  }
  void on_timer(Instant /*now*/) override {}
  [[nodiscard]] Instant next_timer() const override { return kNever; }

  Robot& add_robot(std::uint64_t boot, std::uint32_t silent_ms) {
    Robot& robot = *report.add_robots();
    robot.set_name("robot");
    robot.set_boot(boot);
    robot.set_silent_ms(silent_ms);
    return robot;
  }

  rig::Port& port;
  wire::OrderReport report;

 private:
  std::optional<wire::Channel> channel_;
};

TEST_F(RollCall, TakesASignOffForItsOwnBootAlone) {
  Reporter a(board_, "a");
  Reporter b(board_, "b");
  a.report.mutable_holders(1)->set_state(Holder::SAVED);
  Robot& gone = a.add_robot(1, 900);
  gone.set_signed_off(true);
  gone.set_elsewhere(true);
  Robot& driving = b.add_robot(2, 20);
  driving.set_state(Robot::SLOWING);
  EXPECT_EQ(run({.roll_call = hold()}).robots.size(), 1);
  driving.set_boot(1);
  EXPECT_EQ(run({.roll_call = hold()}).robots.size(), 0);
}

TEST_F(RollCall, TakesNoSignOffForABootThatCannotBeDated) {
  Reporter a(board_, "a");
  Reporter b(board_, "b");
  Robot& gone = a.add_robot(1, 900);
  gone.set_signed_off(true);
  gone.set_elsewhere(true);
  b.add_robot(2, 5000).set_from_file(true);
  EXPECT_EQ(run({.roll_call = hold()}).robots.size(), 1);
}

TEST_F(RollCall, KnowsOfALiftWhoseEditionTheRobotHasDropped) {
  start("a", {"a"});
  ASSERT_TRUE(run({.give = hold()}).durable());
  const wire::Order order = *messenger_.errand().give;
  orders::Carrier carrier({});
  wire::Envelope answer;
  for (std::uint32_t site = 0; site < 5; ++site) {
    wire::OrderId id = order.id();
    id.set_series(id.series() + site);
    orders::Book book;
    book.lift(id);
    wire::Edition edition;
    *edition.mutable_book() = book.message();
    wire::OrderNews news;
    news.add_editions()->set_edition(edition.SerializeAsString());
    *answer.mutable_order_news() = carrier.take({}, news);
  }
  const Reporter robot(board_, "robot", wire::Role::kRobot);
  wire::Channel channel(robot.port, robot.port.dial("a"));
  board_.run_for(10ms);
  channel.send(answer);
  EXPECT_TRUE(run({.roll_call = order}).robots.at("robot").has_lift());
}

TEST_F(RollCall, ReadsASlowerRelayThatTheFirstDoesNotHear) {
  const Reporter a(board_, "a");
  Reporter b(board_, "b");
  *b.report.mutable_book()->add_orders() = hold();
  b.port.hold_until(board_.now() + 200ms);
  EXPECT_EQ(run({}).book.orders().size(), 1);
}

TEST_F(RollCall, ClearsNoFaultThatIsLaterThanTheCommand) {
  Reporter a(board_, "a");
  a.report.mutable_id()->set_number(1);
  Robot& robot = a.add_robot(1, 20);
  robot.set_state(Robot::SLOWING);
  robot.set_fault(7);
  robot.set_fault_age_us(400'000);
  wire::Order clear = hold();
  clear.set_kind(wire::Order::CLEAR);
  EXPECT_TRUE(run({.give = clear, .roll_call = clear}).may_have_changed);
  a.port.hold_until(board_.now() + 500ms);
  EXPECT_FALSE(run({.give = clear, .roll_call = clear}).may_have_changed);
}

}  // namespace
}  // namespace leash::relay
