// The JSON that a watcher serves. docs/monitoring.md lists the keys of all but the page's own.
#pragma once

#include <cstddef>
#include <limits>
#include <nlohmann/json.hpp>

#include "ops/fleet/region.h"

namespace leash::ops {

using Json = nlohmann::ordered_json;

Json status_json(const Overview& fleet, const std::vector<Finding>& findings);
Json region_json(const Region& region);
inline constexpr std::size_t kAll = std::numeric_limits<std::size_t>::max();
// Both worst first.
Json customers_json(const Overview& fleet, std::size_t most = kAll);
Json troubles_json(const Overview& fleet, std::size_t most = kAll);
// Sign-offs that left tasks unfinished, and then holds, oldest first.
Json paused_json(const Overview& fleet, std::size_t most = kAll);
Json notes_json(const Overview& fleet, std::size_t most = kAll);
Json robot_json(const Overview& fleet, const Registry::Robot& entry);
Json robots_json(const Overview& fleet);
Json servers_json(const Overview& fleet);

// For the page: a list for each column, with the robots in the same order in each.
Json floor_json(const Overview& fleet);
Json history_json(const std::deque<Monitor::Sample>& history);

}  // namespace leash::ops
