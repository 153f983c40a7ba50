// Changes to a scenario. They are made to its text, so the result can be saved and run as any
// other.
#pragma once

#include <vector>

#include "base/result.h"
#include "lab/capacity/batching.h"
#include "lab/capacity/shape.h"
#include "lab/scenario/scenario.h"

namespace leash::capacity {

struct Variant {
  Duration expiry{};
  Shape shape;  // A fault strikes the same share of its group as before.
  Duration warmup{};
  Duration duration{};
};

Result<lab::Scenario> varied(const lab::Scenario& fleet, const Variant& variant);

// Every server batches so. A curve also sets its median, and its other times move in proportion.
Result<lab::Scenario> with_batching(const lab::Scenario& fleet, const Batching& batching);

// Every server draws from these in place of its own.
Result<lab::Scenario> with_latencies(const lab::Scenario& fleet, const std::vector<double>& ms);

}  // namespace leash::capacity
