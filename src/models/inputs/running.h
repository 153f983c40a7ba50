// The inputs that tell a model what its robot is running, and what that robot can do.
#pragma once

#include "base/random.h"
#include "models/config.h"
#include "models/tensor.h"

namespace leash::models {

// Those that the config names. Steps are in the kind, units and spacing of the model's own output.
Result<Tensors> running_inputs(const Config& config, const wire::Observation& observation);

// A robot with the default limits, which has had no plan.
wire::Running sample_running();
// Gives it a plan, a delay and limits of its own, so that a proof shows whose a row was given.
void vary(wire::Running& running, Random& random);

}  // namespace leash::models
