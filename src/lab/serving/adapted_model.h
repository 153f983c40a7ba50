// A scenario's server that reaches its models through a real adapter.
#pragma once

#include <functional>

#include "io/loop.h"
#include "lab/scenario/scenario.h"
#include "lab/world/gpu.h"

namespace leash::lab {

using Adapters = std::function<Gpu::Load(NodeIndex gpu)>;

// For the GPUs of one server's process. Each load connects to the group's model_url, or else to a
// fake model of its own on a free port. A group with no adapter gets empty loads. The loop keeps
// the server's Node::clock, and it and `scenario` must outlive each Model.
Result<Adapters> adapters_for(const Scenario& scenario, NodeIndex server, io::Loop& loop);

}  // namespace leash::lab
