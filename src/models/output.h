// From a model's reply to what the relay translates into a plan.
#pragma once

#include "models/client.h"

namespace leash::models {

// Checks names, types and shapes. The values are the relay's and the robot's to judge.
Result<wire::ModelOutput> read_output(const Config& config, const Reply& reply);

}  // namespace leash::models
