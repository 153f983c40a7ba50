// A node's state in Prometheus's text format. docs/operating.md lists the metrics.
#pragma once

#include <string>

#include "host/relay/relay_host.h"
#include "host/server/server_host.h"
#include "ops/odometer.h"

namespace leash::ops {

// `state` is the snapshot's, and `counts` are those of the relay's robots.
std::string relay_metrics(const host::RelayHost::Snapshot& snapshot, const RelayState& state,
                          const Counts& counts);
std::string server_metrics(const host::ServerHost::Snapshot& snapshot);

}  // namespace leash::ops
