// Changes to a scenario. They are made to its text, so the result can be saved and run as any
// other.
#pragma once

#include <map>
#include <vector>

#include "lab/capacity/latencies/latencies.h"
#include "lab/scenario/scenario.h"

namespace leash::capacity {

// How many nodes each group has.
struct Shape {
  std::vector<std::int64_t> robots;   // For each group of the scenario.
  std::vector<std::int64_t> servers;  // Likewise.
  double scale = 1;                   // Its robots for each of the scenario's.
};

// The whole fleet with so many servers, mixed as the scenario's are.
Shape whole_shape(const lab::Scenario& fleet, std::int64_t servers);

inline constexpr double kMostRobots = 2000;  // In one simulation.

// It has radios or places, which a sample would have to itself. Or several relays steer it, and a
// fault strikes only some: one relay would steer a sample.
bool has_no_sample(const lab::Scenario& fleet);

// The smallest fleet that is served as the whole one is. `ample` says that no robot waits for a
// slot.
Shape sample_shape(const lab::Scenario& fleet, std::int64_t servers, bool ample,
                   Duration expiry = 500ms);

// The same share of its group as `nodes` is in the scenario, written as a fault's target. Empty if
// that comes to no node.
std::string target_in(const lab::Scenario& fleet, const Shape& shape, lab::NodeRange nodes);

struct Variant {
  Duration expiry{};
  Shape shape;  // A fault or order strikes the same share of its group as before.
  Duration warmup{};
  Duration duration{};
  double cells = 1;  // Times each radio's own.
};

Result<lab::Scenario> varied(const lab::Scenario& fleet, const Variant& variant);

// Every server batches so. A curve also sets its median, and its other times move in proportion.
Result<lab::Scenario> with_batching(const lab::Scenario& fleet, const Batching& batching);

// Every group of servers is dealt to pods of at most so many GPUs.
Result<lab::Scenario> with_pods(const lab::Scenario& fleet, int gpus);

// Every robot has that kind of base. One that needs a timeout keeps the scenario's, or gets 50 ms.
Result<lab::Scenario> with_base(const lab::Scenario& fleet, std::string_view kind);

// Those groups of servers are so far from every relay, by a `link` fault that never ends.
Result<lab::Scenario> with_round_trips(const lab::Scenario& fleet,
                                       const std::map<std::string, double>& ms);

// Every server draws from these in place of its own.
Result<lab::Scenario> with_latencies(const lab::Scenario& fleet, const std::vector<double>& ms);

}  // namespace leash::capacity
