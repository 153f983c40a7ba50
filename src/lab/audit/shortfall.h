// How much further robots would have driven in some seconds, at the pace that they had in others.
#pragma once

#include <cstddef>
#include <vector>

#include "lab/audit/figures.h"

namespace leash::audit {

using Seconds = std::vector<Second>;  // Sums over some robots, for each second of a run.

struct Comparison {
  std::vector<std::size_t> usual;
  Span struck;  // Whole seconds.
};

// In metres of the whole fleet's route, by the run's end. `part` is of the robots that were struck.
double shortfall_m(const Comparison& comparison, const Seconds& part, const Seconds& fleet,
                   std::int64_t fleet_robots);

}  // namespace leash::audit
