// One robot's key is in the wrong hands. Whatever it says, the others keep their share of the pool.
#include <gtest/gtest.h>

#include <deque>

#include "base/time.h"
#include "relay/relay.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"
#include "wire/transport/datagram.h"

namespace leash::relay {
namespace {

struct Lie {
  std::string name;
  std::function<void(wire::Heartbeat&)> in_heartbeats = [](wire::Heartbeat&) {};
  Duration frame_period = 66'667us;
  int copies = 1;  // Of each datagram.
  bool true_in_frames = false;
};

std::ostream& operator<<(std::ostream& out, const Lie& lie) { return out << lie.name; }

// Stands before the relay, and makes "robot-0" tell the lie.
class Mouthpiece final : public wire::Node {
 public:
  Mouthpiece(wire::Node& relay, const Lie& lie) : relay_(relay), lie_(lie) {}

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override {
    if (peer.name == "robot-0") liar_ = link;
    relay_.on_link_up(now, link, peer);
  }
  void on_link_down(Instant now, LinkId link) override { relay_.on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    if (link != liar_) return relay_.on_datagram(now, link, datagram);
    wire::Envelope message;
    message.ParseFromString(std::string(datagram.substr(wire::kWholeHeaderBytes)));
    if (message.has_heartbeat()) {
      const std::uint32_t advanced_mm = message.heartbeat().advanced_mm();
      lie_.in_heartbeats(*message.mutable_heartbeat());
      hides_metres_ |= message.heartbeat().advanced_mm() != advanced_mm && !lie_.true_in_frames;
    } else if (message.has_frame() && hides_metres_) {
      message.mutable_frame()->mutable_progress()->set_advanced_mm(0);
    }
    const std::string told =
        std::string(datagram.substr(0, wire::kWholeHeaderBytes)) + message.SerializeAsString();
    for (int copy = 0; copy < lie_.copies; ++copy) relay_.on_datagram(now, link, told);
  }
  void on_timer(Instant now) override { relay_.on_timer(now); }
  [[nodiscard]] Instant next_timer() const override { return relay_.next_timer(); }

 private:
  wire::Node& relay_;
  const Lie& lie_;
  LinkId liar_{};
  bool hides_metres_ = false;
};

// Sixteen robots share eight slots. Gives the part of the requests that brought the others no
// plan, over one robot's fair part. The first minute holds the burst that any robot is allowed.
double gain_from(const Lie& lie) {
  constexpr int kRobots = 16;
  rig::Switchboard board;
  double plans = 0;
  double liars_plans = 0;
  rig::Port& port = board.add("relay", wire::Role::kRelay);
  Relay relay(board.now(),
              {.name = "relay",
               .address = "relay",
               .on_plan =
                   [&](const wire::Plan& plan) {
                     ++plans;
                     liars_plans += plan.robot() == "robot-0" ? 1 : 0;
                   }},
              port, 1);
  Mouthpiece mouthpiece(relay, lie);
  port.plug(mouthpiece);
  rig::TestServer pool(board, {"pool", {"relay"}, kRobots / 2});
  pool.latency = 350ms;
  pool.warm_up();
  std::deque<rig::TestRobot> robots;
  for (int i = 0; i < kRobots; ++i) {
    rig::TestRobot& robot = robots.emplace_back(board, fmt::format("robot-{}", i), guard::Limits{},
                                                std::vector<std::string>{"relay"});
    robot.frame_period = i == 0 ? lie.frame_period : Lie().frame_period;
    robot.pilot().set_instruction(board.now(), "go");
    board.run_for(7ms);
  }
  board.run_for(60s);
  plans = liars_plans = 0;
  const auto calls_before = static_cast<double>(pool.frames.size());
  board.run_for(200s);
  const double calls = static_cast<double>(pool.frames.size()) - calls_before;
  EXPECT_GT(calls * to_seconds(pool.latency), 0.85 * 200 * kRobots / 2) << "slots stood idle";
  EXPECT_GT(plans, 1000);
  return (calls - (plans - liars_plans)) / calls * kRobots;
}

std::vector<Lie> lies() {
  using Beat = wire::Heartbeat;
  return {
      {.name = "Flood", .frame_period = 667us, .copies = 100},
      {"Credit", [](Beat& beat) { beat.mutable_ticket()->set_debt_milliturns(-(1 << 30)); }},
      {"NeverAdvances",
       [](Beat& beat) {
         beat.set_advanced_mm(0);
         beat.set_waited_ms(1 << 30);
       }},
      {.name = "LosesEachMetreAgain",
       .in_heartbeats = [](Beat& beat) { beat.set_advanced_mm(0); },
       .true_in_frames = true},
      {"Slow",
       [](Beat& beat) {
         beat.set_advanced_mm(0);
         beat.mutable_profile()->set_max_speed_um_s(1);
       }},
      {"AlwaysArrivingWithATicket",
       [beats = 0U](Beat& beat) mutable {
         wire::Ticket& ticket = *beat.mutable_ticket();
         ticket.set_turn_ms(0);
         ticket.set_granted_ms(~0U);
         ticket.set_owed_mm(~0U);
         ticket.set_waiting_ms(~0U);
         if (++beats % 100 == 0) beat.set_epoch(0);
       }},
      {"ShortLease", [](Beat& beat) { beat.mutable_profile()->set_expire_after_us(1); }},
      {"FastShortLease", [](Beat& beat) { beat.mutable_profile()->set_expire_after_us(1); }, 1ms},
      {"AlwaysArriving",
       [beats = 0U](Beat& beat) mutable {
         beat.set_in_turn(true);
         beat.clear_ticket();
         if (++beats % 20 == 0) beat.set_epoch(0);
       }},
      {"ParksBeforeItsMetre",
       [beats = 0U](Beat& beat) mutable {
         beat.set_advanced_mm(0);
         if (++beats % 20 == 0) beat.set_motion(wire::PARKED);
       }},
      {"PinsItselfBeforeItsMetre",
       [beats = 0U](Beat& beat) mutable {
         beat.set_advanced_mm(0);
         if (++beats % 50 == 0) beat.mutable_profile()->set_model_version("none");
       }},
      {"LeaseFromTheFuture", [](Beat& beat) { beat.set_leased_capture_us(1'000'000'000'000); }},
  };
}

class Greed : public testing::TestWithParam<Lie> {};

// The measure also lays the others' failed requests at the liar's door.
TEST_P(Greed, WinsNotMuchMoreOfAShortPool) { EXPECT_LT(gain_from(GetParam()), 1.5); }

INSTANTIATE_TEST_SUITE_P(Lies, Greed, testing::ValuesIn(lies()),
                         [](const auto& lie) { return lie.param.name; });

TEST(Honesty, WinsItsShareOfAShortPool) { EXPECT_NEAR(gain_from({}), 1, 0.2); }

}  // namespace
}  // namespace leash::relay
