// How many nodes each group of a fleet has, and which small fleet can stand in for a large one.
// It keeps all the relays: those that it does not need are in reserve.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"

namespace leash::capacity {

struct Shape {
  std::vector<std::int64_t> robots;   // For each group of the scenario.
  std::vector<std::int64_t> servers;  // Likewise.
  double scale = 1;                   // Its robots for each of the scenario's.
};

// The whole fleet with so many servers, mixed as the scenario's are.
Shape whole_shape(const lab::Scenario& fleet, std::int64_t servers);

// The smallest fleet that is served as the whole one is. `ample` says that no robot waits for a
// slot.
Shape sample_shape(const lab::Scenario& fleet, std::int64_t servers, bool ample);

// The same share of its group as `nodes` is in the scenario, written as a fault's target. Empty if
// that comes to no node.
std::string target_in(const lab::Scenario& fleet, const Shape& shape, lab::NodeRange nodes);

}  // namespace leash::capacity
