#include "host/robot/following_check.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <numeric>

#include "base/random.h"
#include "base/time.h"
#include "guard/limiter.h"

namespace leash::host {
namespace {

using log::Hindrance;

// One axis of a base with a 100 Hz control loop.
struct Drive {
  double limiter_per_s2 = 1000;
  double motor_lag_s = 0.01;  // A time constant.
  std::size_t window = 1;     // Odometry is the mean of this many loops.
  int loops_a_reading = 2;
  double gain = 1;
  double bias = 0;
  double noise = 0;  // A standard deviation.
  bool turns = false;
};

class Bench {
 public:
  explicit Bench(Drive with, std::uint64_t seed = 0) : drive(with), random_(seed) {}

  void run(double target, Duration span) {
    const auto micro = static_cast<std::int32_t>(target * 1e6);
    for (const Instant end = now_ + span; now_ < end; now_ += 10ms, ++loops_) {
      if (loops_ % 2 == 0 && !frozen) {
        told_ = guard::step_toward({}, told_, fault() ? Velocity{} : on_axis(micro));
        check.on_command(now_, told_);
      }
      const double step = drive.limiter_per_s2 * 0.01;
      const double wanted = (told_.linear_um_s + told_.angular_urad_s) / 1e6;
      limited_ += std::clamp(wanted - limited_, -step, step);
      wheels_ += (limited_ * drive.gain - wheels_) * (1 - std::exp(-0.01 / drive.motor_lag_s));
      recent_.push_back(wheels_);
      if (recent_.size() > drive.window) recent_.pop_front();
      if (loops_ % drive.loops_a_reading != 0) continue;
      const double mean =
          std::reduce(recent_.begin(), recent_.end()) / static_cast<double>(recent_.size());
      const double reading = mean + drive.bias + drive.noise * normal();
      check.on_odometry(now_, on_axis(static_cast<std::int32_t>(reading * 1e6)));
      fastest = std::max(fastest, std::abs(wheels_));
    }
  }

  [[nodiscard]] std::optional<Hindrance::Reason> fault() const { return check.fault(now_); }

  Drive drive;
  FollowingCheck check{{}};
  bool frozen = false;
  double fastest = 0;

 private:
  double normal() {
    double sum = -6;
    for (int i = 0; i < 12; ++i) sum += random_.uniform();
    return sum;
  }
  [[nodiscard]] Velocity on_axis(std::int32_t micro) const {
    return drive.turns ? Velocity{0, micro} : Velocity{micro, 0};
  }

  Random random_;
  Instant now_{1h};
  int loops_ = 0;
  Velocity told_;
  double limited_ = 0;
  double wheels_ = 0;
  std::deque<double> recent_;
};

TEST(FollowingCheck, OrdinaryLagAndNoiseNeverHaltARobot) {
  const std::vector<Drive> drives{
      {},
      {.motor_lag_s = 0.05, .window = 20, .noise = 0.02},
      {.motor_lag_s = 0.1, .window = 10, .noise = 0.02},
      {.motor_lag_s = 0.05, .loops_a_reading = 10, .gain = 1.05, .noise = 0.02},
      {.limiter_per_s2 = 4, .motor_lag_s = 0.05, .window = 10, .gain = 0.9},
      {.motor_lag_s = 0.1, .window = 10, .gain = 0.6, .noise = 0.07, .turns = true}};
  for (std::size_t i = 0; i < drives.size(); ++i) {
    for (std::uint64_t seed = 0; seed < 5; ++seed) {
      Bench bench(drives[i], seed);
      Random random(seed);
      for (int move = 0; move < 500; ++move) {
        const double target = random.chance(0.4) ? 0 : std::clamp(random.uniform(-2, 2), -1., 1.);
        bench.run(target, from_seconds(random.uniform(0.02, 1.5)));
        ASSERT_FALSE(bench.fault()) << "drive " << i << ", seed " << seed << ", move " << move;
      }
      EXPECT_GT(bench.fastest, 0.5);
    }
  }
}

TEST(FollowingCheck, ALimiterIsFoundInItsFirstSlowStopAndHoldsUntilItIsCleared) {
  for (const auto& [speed, turns] : {std::pair(0.9, false), {-0.6, false}, {1.2, true}}) {
    Bench bench({.limiter_per_s2 = 1, .window = 10, .noise = 0.01, .turns = turns});
    for (int step = 1; step <= 10; ++step) bench.run(speed * step / 10, 200ms);
    ASSERT_FALSE(bench.fault());
    bench.run(0, 600ms);
    EXPECT_EQ(bench.fault(), Hindrance::BASE_OVERRAN) << speed;
    bench.run(speed, 60s);
    EXPECT_EQ(bench.fault(), Hindrance::BASE_OVERRAN);
    bench.check.clear_fault();
    EXPECT_FALSE(bench.fault());
  }
}

TEST(FollowingCheck, ABaseThatStandsIsTriedAgainFromRest) {
  Bench bench({.gain = 0});
  bench.run(0, 1s);
  bench.run(1, 500ms);
  EXPECT_EQ(bench.fault(), Hindrance::BASE_ASTRAY);
  bench.run(1, 1s);
  bench.drive.gain = 1;
  bench.run(1, 4s);
  EXPECT_FALSE(bench.fault());
  EXPECT_GT(bench.fastest, 0.99);
}

TEST(FollowingCheck, ARobotThatIsPushedIsHeldOnlyForAWhile) {
  Bench bench({});
  bench.run(1, 1s);
  bench.run(0, 1s);
  bench.drive.bias = 0.4;
  bench.run(0, 5s);
  EXPECT_EQ(bench.fault(), Hindrance::BASE_ASTRAY);
  bench.drive.bias = 0;
  bench.run(0, 3100ms);
  EXPECT_FALSE(bench.fault());
}

TEST(FollowingCheck, ABaseThatStopsItselfInAFreezeIsNotBlamed) {
  Bench bench({});
  bench.run(1, 1s);
  bench.frozen = true;
  bench.run(1, 40ms);
  bench.drive.gain = 0;
  bench.run(1, 500ms);
  EXPECT_FALSE(bench.fault());
  EXPECT_GT(bench.fastest, 0.99);
}

}  // namespace
}  // namespace leash::host
