#include "guard/limiter.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <limits>

#include "guard/fixtures.h"
#include "rig/seeded_properties.h"

namespace leash::guard {
namespace {

std::int32_t after_half_a_second(std::int32_t from, std::int32_t target) {
  const Limits limits{.linear = {10'000'000, 1'000'000, 5'000'000}};
  Velocity command{from, 0};
  for (int tick = 0; tick < 25; ++tick) command = step_toward(limits, command, {target, 0});
  return command.linear_um_s;
}

// The values are those of the rate limiter's tests in ros-controls/control_toolbox.
TEST(Limiter, AgreesWithControlToolbox) {
  EXPECT_EQ(after_half_a_second(0, 10'000'000), 500'000);
  EXPECT_EQ(after_half_a_second(5'000'000, 10'000'000), 5'500'000);
  EXPECT_EQ(after_half_a_second(5'000'000, -10'000'000), 2'500'000);
}

TEST(Limiter, BrakesFromACrawlToExactlyZero) {
  EXPECT_EQ(brake({}, {30'000, -1}), Velocity{});
  EXPECT_EQ(brake({}, {-30'000, 1}), Velocity{});
  EXPECT_EQ(brake({}, {}), Velocity{});
}

TEST(Limiter, EachAxisHasItsOwnRates) {
  EXPECT_EQ(step_toward({}, {}, kFlatOut), (Velocity{30'000, 60'000}));
  EXPECT_EQ(brake({}, kFlatOut), (Velocity{920'000, 1'380'000}));
}

TEST(Limiter, AReversalBrakesToZeroAndAcceleratesBeyondIt) {
  const Velocity reverse{-1'000'000, 0};
  EXPECT_EQ(step_toward({}, {100'000, 0}, reverse).linear_um_s, 20'000);
  EXPECT_EQ(step_toward({}, {80'000, 0}, reverse).linear_um_s, 0);
  // A quarter of the tick brakes, and three quarters accelerate.
  EXPECT_EQ(step_toward({}, {20'000, 0}, reverse).linear_um_s, -22'500);
  EXPECT_EQ(step_toward({}, {0, 0}, reverse).linear_um_s, -30'000);
}

TEST(Limiter, SlackSlowsOnlyARise) {
  const Limits limits = with_slack({}, 5ms);
  EXPECT_EQ(step_toward(limits, {}, kFlatOut), (Velocity{22'500, 45'000}));
  EXPECT_EQ(brake(limits, kFlatOut), (Velocity{920'000, 1'380'000}));
}

TEST(Limiter, ABaseThatBrakesByItselfStopsAtZero) {
  EXPECT_EQ(braked({}, {-1'000'000, 1'500'000}, 5ms), (Velocity{-980'000, 1'470'000}));
  EXPECT_EQ(braked({}, {10'000, -10'000}, 5ms), Velocity{});
}

TEST(Limiter, TimeBetweenTwoCommandsIsThatOfTheSlowerAxis) {
  EXPECT_EQ(time_between({}, kFlatOut, kFlatOut), 0ms);
  EXPECT_EQ(time_between({}, {30'000, 0}, {45'000, 3'000}), 10ms);
  EXPECT_EQ(time_between({}, {-30'000, 0}, {-45'000, 45'000}), 15ms);
  EXPECT_EQ(time_between({}, {-90'000, 0}, {-10'000, 0}), 20ms);
  EXPECT_EQ(time_between({}, {90'000, 0}, {50'000, 0}), 10ms);
  // 5 ms to brake, and 15 to accelerate.
  EXPECT_EQ(time_between({}, {20'000, 0}, {-22'500, 0}), 20ms);
}

TEST(Limiter, TimeToStopIsTheSlowerAxisRoundedUp) {
  EXPECT_EQ(time_to_stop({}, {}), 0us);
  EXPECT_EQ(time_to_stop({}, {1, 0}), 1us);
  EXPECT_EQ(time_to_stop({}, {-1'000'000, 600'000}), 250ms);
  EXPECT_EQ(time_to_stop({}, {40'000, -600'000}), 100ms);
}

TEST(Limiter, ARiseFromRestKeepsToTheTargetsCurveAsFastAsItsSlowerAxisCan) {
  for (const int v : {1, -1}) {
    for (const int w : {1, -1}) {
      Velocity wide;
      Velocity tight;
      for (int tick = 1; tick <= 25; ++tick) {
        const int n = std::min(tick, 20);
        wide = steer_toward({}, wide, {v * 600'000, w * 600'000});
        tight = steer_toward({}, tight, {v * 200'000, w * 1'200'000});
        EXPECT_EQ(wide, (Velocity{v * n * 30'000, w * n * 30'000}));
        EXPECT_EQ(tight, (Velocity{v * n * 10'000, w * n * 60'000}));
      }
    }
  }
  EXPECT_EQ(steer_toward({}, {}, {500'000, 0}), (Velocity{30'000, 0}));
  EXPECT_EQ(steer_toward({}, {}, {0, 500'000}), (Velocity{0, 60'000}));
}

TEST(Limiter, NoAxisSlowsForTheCurveAndTheOneThatIsBehindCatchesUp) {
  EXPECT_EQ(steer_toward({}, {0, 900'000}, {200'000, 1'200'000}), (Velocity{30'000, 900'000}));
  EXPECT_EQ(steer_toward({}, {300'000, -500'000}, kFlatOut), (Velocity{330'000, -380'000}));
  EXPECT_EQ(steer_toward({}, kFlatOut, {1, 1}), brake({}, kFlatOut));
}

RC_GTEST_PROP(Limiter, StaysInsideAnyEnvelopeAndNeverOvershoots, ()) {
  constexpr auto kMost = std::numeric_limits<std::int32_t>::max();
  const auto any_size = [](std::int32_t low, std::int32_t high) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::int64_t>(low, high));
  };
  const std::int32_t top = *rc::gen::element(200, 200'000, kMost);
  const auto draw = [&](std::int32_t low) { return static_cast<std::int32_t>(any_size(low, top)); };
  const Limits limits{.linear = {top, draw(50), draw(50)}};
  const std::int32_t from = draw(-top);
  const std::int32_t target = draw(-top);

  const std::int64_t next = step_toward(limits, {from, 0}, {target, 0}).linear_um_s;

  RC_ASSERT(next >= std::min(from, target));
  RC_ASSERT(next <= std::max(from, target));
  const bool crossed = next * from < 0;
  const std::int64_t gain = std::abs(next) - std::abs(from);
  const auto rose = static_cast<double>(crossed ? std::abs(next) : std::max<std::int64_t>(gain, 0));
  const auto fell =
      static_cast<double>(crossed ? std::abs(from) : std::max<std::int64_t>(-gain, 0));
  RC_ASSERT(rose / limits.linear.accel_per_s2 + fell / limits.linear.brake_per_s2 <= 0.020'000'001);
  RC_ASSERT(next != from || from == target);
}

}  // namespace
}  // namespace leash::guard
