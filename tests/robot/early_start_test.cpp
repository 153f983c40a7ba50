#include "robot/pilot/early_start.h"

#include <gtest/gtest.h>

namespace leash::robot {
namespace {

constexpr guard::Limits kOfKeeper{.base = {guard::BaseContract::Kind::kKeeper}};

TEST(EarlyStart, ALapseIsWhatTheWheelsLoseInTheTickBeforeAndWhatTheyWereBehind) {
  constexpr guard::TickGrid kTicks{};
  const guard::Schedule last{
      .expires = kTicks.start_of(5) + 4ms, .brake_tick = 5, .runs_out = true};
  const auto lapse = [&](Tick first, Duration early, Duration behind) {
    return lapse_on_keeper(kOfKeeper, kTicks, last, first, kTicks.start_of(first) - early, behind);
  };
  EXPECT_EQ(lapse(5, 8ms, 30ms), 0ms);
  EXPECT_EQ(lapse(5, 8ms, 38ms), 3ms);
  EXPECT_EQ(lapse(6, 8ms, 30ms), 5ms);
  EXPECT_EQ(lapse(7, 8ms, 30ms), 9ms);
  EXPECT_EQ(lapse(7, 25ms, 30ms), 0ms);
  EXPECT_EQ(lapse(7, -5ms, 30ms), 14ms);
  EXPECT_EQ(lapse(7, -5ms, 255ms), 34ms);
}

TEST(EarlyStart, OnlyAKeepersCommandsOverstateItsMetres) {
  guard::Report report{.command = guard::Command{.source = guard::Source::kBrake}};
  EXPECT_EQ(overstated_um_s({}, report), 0);
  EXPECT_EQ(overstated_um_s(kOfKeeper, report), 40'000);
  report.wheels_behind = 30ms;
  EXPECT_EQ(overstated_um_s(kOfKeeper, report), 45'000);
}

}  // namespace
}  // namespace leash::robot
