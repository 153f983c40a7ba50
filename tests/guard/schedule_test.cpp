#include "guard/schedule.h"

#include <gtest/gtest.h>

#include "guard/fixtures.h"

namespace leash::guard {
namespace {

const Steps kAhead{kFlatOut};

std::optional<Schedule> from_tick(Tick first, const Limits& limits = {},
                                  Instant captured = kGrid.origin, const Steps& steps = kAhead) {
  return make_schedule(limits, kGrid, steps.plan(1), captured, first, {});
}

TEST(TickGrid, RoundsDownOnBothSidesOfItsOrigin) {
  EXPECT_EQ(kGrid.tick_at(kGrid.origin + 20ms - 1us), 0);
  EXPECT_EQ(kGrid.tick_at(kGrid.origin + 20ms), 1);
  EXPECT_EQ(kGrid.tick_at(kGrid.origin - 1us), -1);
  EXPECT_EQ(kGrid.tick_at(kGrid.origin - 20ms), -1);
}

TEST(Schedule, RampsUpThenBrakesToRest) {
  const Schedule schedule = from_tick(20).value();
  EXPECT_EQ(schedule.brake_tick, 25);
  EXPECT_EQ(schedule.at(20), (Velocity{30'000, 60'000}));
  EXPECT_EQ(schedule.at(24), (Velocity{150'000, 300'000}));
  EXPECT_EQ(schedule.at(25), (Velocity{70'000, 180'000}));
  EXPECT_EQ(schedule.at(26), (Velocity{0, 60'000}));
  EXPECT_EQ(schedule.rest_tick, 27);
  EXPECT_EQ(schedule.at(27), Velocity{});
  EXPECT_EQ(schedule.at(10'000), Velocity{});
}

TEST(Schedule, DrivesNoTickThatWouldEndAfterTheExpiry) {
  EXPECT_EQ(from_tick(20, {}, kGrid.origin - 1us).value().brake_tick, 24);
  EXPECT_EQ(lease_end({}, kGrid, kGrid.origin - 1us), kGrid.start_of(24));
  EXPECT_EQ(lease_end({}, kGrid, kGrid.origin), kGrid.start_of(25));
  EXPECT_TRUE(from_tick(24));
  EXPECT_FALSE(from_tick(24, {}, kGrid.origin - 1us));
}

TEST(Schedule, ALongerExpiryDoesNotLetAPlanStartLater) {
  const Limits limits{.expire_after = 1500ms};
  EXPECT_EQ(from_tick(25, limits, kGrid.origin + kSendTime).value().brake_tick, 75);
  EXPECT_FALSE(from_tick(25, limits, kGrid.origin + kSendTime - 1us));
}

TEST(Schedule, CannotStartBeforeItsFrame) {
  EXPECT_TRUE(from_tick(0));
  EXPECT_FALSE(from_tick(0, {}, kGrid.origin + 1us));
}

TEST(Schedule, SkipsTheStepsThatArePast) {
  Steps steps({});
  steps.linear[3] = 3000;
  steps.linear[4] = 4000;
  const Schedule schedule = from_tick(19, {}, kGrid.origin, steps).value();
  EXPECT_EQ(schedule.at(19).linear_um_s, 3000);
  EXPECT_EQ(schedule.at(20).linear_um_s, 4000);
}

TEST(Schedule, TheLeaseEndsWithTheSteps) {
  const Schedule schedule = from_tick(10, {}, kGrid.origin, Steps(kFlatOut, 3)).value();
  EXPECT_EQ(schedule.brake_tick, 15);
  EXPECT_EQ(schedule.expires, kGrid.origin + 300ms);
}

TEST(Schedule, ABasesTimeoutComesOffTheLease) {
  const Schedule schedule = from_tick(10, {.base_timeout = 50ms}).value();
  EXPECT_EQ(schedule.expires, kGrid.origin + 450ms);
  EXPECT_EQ(schedule.brake_tick, 22);
}

TEST(Schedule, TheLongestLeaseAndTheLongestRampFit) {
  const Limits limits{.expire_after = 2000ms, .linear = {1'040'000, 1'500'000, 4'000'000}};
  const Schedule schedule = from_tick(0, limits, kGrid.origin, Steps({1'040'000, 0})).value();
  EXPECT_EQ(schedule.rest_tick, 112);
  EXPECT_LE(schedule.rest_tick, std::ssize(schedule.commands));
}

}  // namespace
}  // namespace leash::guard
