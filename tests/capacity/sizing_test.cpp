#include "lab/capacity/sizing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "base/random.h"

namespace leash::capacity {
namespace {

using Curve = std::function<double(double servers)>;

Measure measure_of(const Curve& curve, int& rounds) {
  return [curve, &rounds](const std::vector<std::int64_t>& pools) {
    ++rounds;
    std::vector<Outcome> outcomes;
    outcomes.reserve(pools.size());
    for (const std::int64_t pool : pools)
      outcomes.push_back({pool, curve(static_cast<double>(pool))});
    return outcomes;
  };
}

TEST(Sizing, FindsTheFewestOnAnyRisingCurveInAFewRounds) {
  for (const Curve& curve :
       std::vector<Curve>{[](double n) { return std::min(n / 1400, 0.97); },
                          [](double n) { return 0.97 * std::tanh(n / 300); },
                          [](double n) { return std::clamp((n - 500) / 100, 0.0, 0.97); },
                          [](double n) { return std::min(n / 7, 0.97); }}) {
    for (const double share : {0.01, 0.5, 0.9, 0.96}) {
      double exact = 1;
      while (curve(exact) < share) ++exact;
      int rounds = 0;
      const Outcome found = find_fewest(share, {{6000, 0.97}}, measure_of(curve, rounds)).value();
      EXPECT_NEAR(found.servers, exact, 0.05 * exact) << share;
      EXPECT_GE(found.fresh_share, share - 1e-9);
      EXPECT_LE(rounds, 6);
    }
  }
}

TEST(Sizing, EndsThoughMoreServersSometimesGiveLess) {
  Random random(1);
  const Curve noisy = [&](double n) {
    return std::min(n / 1000, 0.95) + random.uniform(-0.02, 0.02);
  };
  for (int trial = 0; trial < 100; ++trial) {
    int rounds = 0;
    EXPECT_NEAR(find_fewest(0.9, {{3000, 0.95}}, measure_of(noisy, rounds))->servers, 900, 45);
  }
}

TEST(Sizing, DoublesThePoolOnlyWhileThatHelps) {
  int rounds = 0;
  const Curve curve = [](double n) { return std::min(n / 400, 0.8); };
  EXPECT_EQ(find_most(1000, measure_of(curve, rounds))->fresh_share, 0.8);
  EXPECT_EQ(rounds, 1);
  EXPECT_EQ(find_most(100, measure_of(curve, rounds))->fresh_share, 0.8);
}

}  // namespace
}  // namespace leash::capacity
