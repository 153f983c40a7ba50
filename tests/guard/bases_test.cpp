// What each kind of base changes in a lease.
#include <gtest/gtest.h>

#include "guard/fixtures.h"
#include "guard/guard.h"
#include "guard/limiter.h"

namespace leash::guard {
namespace {

// From top speed on tick 0, for a frame that is 500 ms old `left` into tick 5.
Schedule ending(const Limits& limits, Duration left, const Steps& steps = Steps(kFlatOut),
                SpeedLimit limit = {}, Velocity from = kFlatOut) {
  return make_schedule(limits, kGrid, steps.plan(1), kGrid.start_of(5) + left - 500ms, 0, from,
                       limit)
      .value();
}

TEST(TimeoutBase, ALeasesLastTickNeedOnlyBeginInTimeForItsCommandToArrive) {
  const Limits limits{.base = timing_out(40ms)};
  EXPECT_EQ(ending(limits, 14ms).brake_tick, 4);
  EXPECT_EQ(ending(limits, 14ms - 1us).brake_tick, 3);
  EXPECT_EQ(ending(limits, 39ms, Steps(kFlatOut, 4)).brake_tick, 1) << "its steps end in that tick";
}

TEST(StampedBase, ALeaseEndsEarlierByTheLagAndLeavesTimeForTheNextCommand) {
  const Limits limits = with_stamped_deadlines({.base = timing_out(50ms)}, 10ms);
  const Schedule schedule = ending(limits, 13ms);
  EXPECT_EQ(schedule.expires, kGrid.start_of(5) + 3ms);
  EXPECT_EQ(schedule.brake_tick, 5);
  EXPECT_EQ(limits.base.lapses_by({}, schedule.expires), schedule.captured + 500ms);
  const Schedule shorter = ending(limits, 13ms - 1us);
  EXPECT_EQ(shorter.brake_tick, 4);
  EXPECT_EQ(shorter.blend, kTickPeriod - 1us);
}

TEST(StampedBase, AJoinAllowsForAWholeLagOfBraking) {
  const Limits limits = with_stamped_deadlines({}, 10ms);
  const auto lapse = [&](Duration left) {
    return lapse_before(limits, kGrid, ending(limits, left), 5);
  };
  EXPECT_EQ(lapse(13ms), 14ms);
  EXPECT_EQ(lapse(23ms), 11ms);
  EXPECT_EQ(lapse(24ms), 0ms);
}

TEST(StampedBase, TheLagCountsTowardTheStop) {
  EXPECT_EQ(with_stamped_deadlines({}, 10ms).top, Limits().top);
  EXPECT_EQ(with_stamped_deadlines({}, 20ms).top, (Velocity{960'000, 1'440'000}));
  const auto eased_ticks = [](Duration lag) {
    const Velocity slow{200'000, 0};
    const Schedule schedule = ending(with_stamped_deadlines({.stop_within_um = 150'000}, lag), 0ms,
                                     Steps(slow), {}, slow);
    return schedule.rest_tick - schedule.brake_tick;
  };
  EXPECT_EQ(eased_ticks(20ms), 12);
  EXPECT_EQ(eased_ticks(21ms), 11);
}

}  // namespace
}  // namespace leash::guard
