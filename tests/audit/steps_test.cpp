#include "lab/audit/promises/steps.h"

#include <gtest/gtest.h>

#include <array>

#include "guard/schedule.h"

namespace leash::audit {
namespace {

TEST(SlowedSteps, ExplainEachCommandOfAPlanThatATopTurnRateSlows) {
  const guard::Limits limits = guard::without_deadlines({.base = {.timeout = 40ms}});
  const guard::TickGrid grid{Instant(1s)};
  for (std::int32_t speed = 100'000; speed < 200'000; speed += 100) {
    const std::array linear{speed};
    const std::array angular{1'500'000};
    const guard::Plan plan{.step = 1s, .linear_um_s = linear, .angular_urad_s = angular};
    const auto schedule = guard::make_schedule(limits, grid, plan, grid.origin, 0, {}).value();
    const Steps steps{1, 1s, [&](std::size_t) { return Velocity{speed, angular[0]}; }};
    for (Tick tick = 1; tick < schedule.brake_tick; ++tick) {
      ASSERT_TRUE(steps.explain(limits, {}, tick, tick * kTickPeriod, schedule.at(tick - 1),
                                schedule.at(tick)))
          << speed << " um/s, tick " << tick;
    }
    // The turn is ahead of the speed's rise here, so it waits on the curve.
    for (std::int32_t from = 0; from < 60'000; from += 997) {
      const Velocity before{from, static_cast<std::int32_t>((from + 29'000) * 1.5e6 / speed)};
      const auto next = guard::make_schedule(limits, grid, plan, grid.origin, 0, before).value();
      ASSERT_TRUE(steps.explain(limits, {}, 0, 1ms, before, next.at(0))) << speed << ", " << from;
    }
  }
}

}  // namespace
}  // namespace leash::audit
