// A node's state in Prometheus's text format. docs/monitoring.md names the families.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "host/relay/relay_host.h"
#include "host/server/server_host.h"
#include "ops/fleet/region.h"
#include "ops/node/odometer.h"

namespace leash::ops {

inline constexpr std::string_view kMetricsType = "text/plain; version=0.0.4; charset=utf-8";

// `state` is the snapshot's, and `counts` are those of the relay's robots.
std::string relay_metrics(const host::RelayHost::Snapshot& snapshot, const RelayState& state,
                          const Totals& counts);
std::string server_metrics(const host::ServerHost::Snapshot& snapshot);
// A watcher's.
std::string fleet_metrics(const Overview& fleet, const std::vector<Finding>& findings);
// Each site has those of fleet_metrics(), with its name as a label.
std::string region_metrics(const Region& region);

}  // namespace leash::ops
