// A scenario's server that reaches its model through a real adapter.
#pragma once

#include <cstdint>
#include <memory>

#include "io/loop.h"
#include "lab/scenario/scenario.h"
#include "server/model.h"

namespace leash::lab {

inline bool is_adapted(const ServerGroup& group) {
  return group.adapter != Adapter::kBuiltin || !group.model_url.empty();
}

// Connects to the group's model_url, or else to a fake model of its own on a free port. The loop
// keeps the server's Node::clock, and it and `scenario` must outlive the Model.
Result<std::shared_ptr<server::Model>> open_adapted_model(const Scenario& scenario,
                                                          NodeIndex server, std::uint64_t seed,
                                                          io::Loop& loop);

}  // namespace leash::lab
