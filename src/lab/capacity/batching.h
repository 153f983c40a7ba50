// How a user says that a model batches, in place of what the scenario says.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace leash::capacity {

// The median time of a call in milliseconds, by its number of frames.
using CallTimes = std::map<int, double>;

struct Batching {
  std::optional<int> batch;
  std::optional<double> batch_cost;
  std::vector<double> curve_ms;  // For 1, 2, ... frames.
};

// Each point is like "4=92".
Result<CallTimes> parse_call_times(const std::vector<std::string>& points);

// The times for every number of frames up to the largest, on straight lines between the points.
Result<std::vector<double>> curve_through(const CallTimes& points);

}  // namespace leash::capacity
