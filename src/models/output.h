// From a model's reply to what the relay translates into a plan.
#pragma once

#include "models/client.h"

namespace leash::models {

// Checks names, types and shapes. The values are the relay's and the robot's to judge.
Result<wire::ModelOutput> read_output(const Config& config, const Reply& reply, std::size_t row = 0,
                                      std::size_t rows = 1);

// Fails for what relays drop whatever the robot's limits.
Result<> could_drive(const Config& config, const wire::ModelOutput& output);

}  // namespace leash::models
