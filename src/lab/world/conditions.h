// What a scenario's faults do to a node or a link at a moment of the run. These are pure
// functions, so each process and machine can work them out alone.
#pragma once

#include <optional>

#include "lab/scenario/scenario.h"

namespace leash::lab {

// Between relays and servers.
inline constexpr LinkQuality kWiredLink{.delay = 100us};

// For what `sender` sends at `time`. Absent while the link is cut.
std::optional<LinkQuality> link_quality(const Scenario& scenario, NodeIndex sender,
                                        NodeIndex receiver, Duration time);

// Whether any fault of this kind is in force on `node`.
bool suffers(const Scenario& scenario, NodeIndex node, FaultKind kind, Duration time);

// Whether the node has a process and has started, and no fault keeps its process from running.
bool should_be_up(const Scenario& scenario, NodeIndex node, Duration time);

// What a server's times are multiplied by, or with kSlowCpu those of any node's processor.
double slow_factor(const Scenario& scenario, NodeIndex node, Duration time,
                   FaultKind kind = FaultKind::kSlow);

// How far the node's wall clock has jumped.
Duration wall_step(const Scenario& scenario, NodeIndex node, Duration time);

}  // namespace leash::lab
