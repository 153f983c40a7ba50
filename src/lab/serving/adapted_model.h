// A scenario's server that reaches its model through a real adapter.
#pragma once

#include "io/loop.h"
#include "lab/scenario/scenario.h"
#include "lab/world/gpu.h"

namespace leash::lab {

Result<> check_model_url(const ServerGroup& group);

// Each load connects to the group's model_url, which must have been checked, or else to a fake
// model of its own on a free port. Empty if the group has no adapter. The loop keeps the server's
// Node::clock, and it and `scenario` must outlive each Model.
Gpu::Load adapter_for(const Scenario& scenario, NodeIndex gpu, io::Loop& loop);

}  // namespace leash::lab
