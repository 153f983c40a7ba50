#include "lab/audit/promises/steps.h"

#include <gtest/gtest.h>

namespace leash::audit {
namespace {

// The speed rises as fast as it may, and the turn is just what the plan's curve then needs.
TEST(SlowedSteps, ExplainACommandOnTheCurveOfAPlanThatATopTurnRateSlows) {
  const guard::Limits limits = guard::without_deadlines({.base = {.timeout = 40ms}});
  const Steps steps{1, 1s, [](std::size_t) { return Velocity{126'100, 1'500'000}; }};
  const Velocity from{38'987, 790'000};
  EXPECT_TRUE(steps.explain(limits, {}, 5, 100ms, from, {68'987, 820'622}));
  EXPECT_FALSE(steps.explain(limits, {}, 5, 100ms, from, {68'987, 820'500}));
}

}  // namespace
}  // namespace leash::audit
