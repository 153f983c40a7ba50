// The search over the size of a pool. It knows nothing of how a pool is measured.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/result.h"

namespace leash::capacity {

// Nearer than this to the most that any pool gives, many more servers change little.
inline constexpr double kNearlyMost = 0.01;

struct Outcome {
  std::int64_t servers = 0;
  double fresh_share = 0;
  double metres_per_s = 0;  // Of the whole fleet.
};

// Takes several sizes at once, so that they can be measured side by side.
using Measure = std::function<Result<std::vector<Outcome>>(const std::vector<std::int64_t>&)>;

// Doubles the pool from `ample` while that helps, and gives the best that it saw.
Result<Outcome> find_most(std::int64_t ample, const Measure& measure);

// The fewest servers that give `share`, to within a few percent. One of `known` must give it.
Result<Outcome> find_fewest(double share, std::vector<Outcome> known, const Measure& measure);

}  // namespace leash::capacity
