// Robots report extremes, in any mixture. Under a sanitizer this also finds overflows.
#include <array>
#include <cmath>

#include "base/random.h"
#include "relay/by_hand.h"
#include "relay/scheduler/scheduler.h"

namespace leash::relay {
namespace {

class OddInput : public ByHand {
 protected:
  // Sets one of its whole numbers, if it has the one that is drawn.
  template <typename Message>
  void spoil(Message& message, std::uint64_t fields) {
    const std::uint64_t bit = std::uint64_t{1} << random_() % (random_.chance(0.7) ? 24 : 64);
    std::string bytes;
    for (std::uint64_t varint :
         {(1 + random_() % fields) << 3, std::array{0 * bit, bit, bit - 1, -bit}[random_() % 4]}) {
      for (; varint > 127; varint >>= 7) bytes += static_cast<char>(varint | 128);
      bytes += static_cast<char>(varint);
    }
    EXPECT_TRUE(message.MergeFromString(bytes));
  }

  void hear_odd(RobotLink& robot) {
    wire::Heartbeat& beat = says(robot);
    if (random_.chance(0.02)) {
      beat.Clear();
      beat.set_motion(wire::WAITING);
      *beat.mutable_profile() = usual_profile();
      beat.set_weight(std::array{NAN, INFINITY, 1e-44F, -1.F, 0.F}[random_() % 5]);
    }
    if (random_.chance(0.2)) spoil(beat, 31);
    if (random_.chance(0.2)) spoil(*beat.mutable_profile(), 14);
    if (random_.chance(0.2)) spoil(*beat.mutable_ticket(), 5);
    beat.set_epoch(1);
    robot.prospect.generation = 0;
    hear(robot);
    if (random_.chance(0.05)) scheduler_.on_attached(now_, robot);
    scheduler_.on_heartbeat(now_, robot);
    wire::Frame frame;
    frame.set_captured_us((now_ - kStart).count());
    if (random_.chance(0.2)) spoil(frame, 5);
    frame.set_epoch(1);
    frame.mutable_id()->set_boot(beat.boot());
    frame.mutable_id()->set_instruction(beat.instruction());
    frame.mutable_id()->set_number(robot.held.id.number() + 1);
    if (robot.on_frame(now_, frame)) scheduler_.on_frame(now_, robot);
    wire::Envelope message;
    scheduler_.describe(robot, *message.mutable_echo());
    robot.send_echo(message, false, false);
  }

  Random random_{1};
  Counts counts_;
  Scheduler scheduler_{fleet_, pool_, counts_, 15s, Ride::kAuto, 1, [](Instant, RobotLink&) {}};
};

TEST_F(OddInput, KeepsNoHonestRobotFromItsTurns) {
  add_tier(350ms, 6);
  add_tier(100ms, 1, "v1", 4);
  std::vector<RobotLink*> odd{&add_robot(), &add_robot(), &add_robot()};
  RobotLink& honest = add_robot();
  Instant drove = now_;
  for (int step = 0; step < 3000; ++step) {
    now_ += 100ms;
    renew_offers();
    for (RobotLink* robot : odd) hear_odd(*robot);
    if (honest.turn) {
      drove = now_;
      says(honest).set_advanced_mm(says(honest).advanced_mm() + 100);
    }
    hear(honest);
    scheduler_.on_heartbeat(now_, honest);
    scheduler_.sweep(now_, 1);
    scheduler_.steer(now_);
    ASSERT_LT(now_ - drove, 30s) << step;
  }
  EXPECT_GT(counts_.by_name().at("requests"), 100);
}

}  // namespace
}  // namespace leash::relay
