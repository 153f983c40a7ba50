// From a robot's observation to a model's inputs.
#pragma once

#include "models/config.h"
#include "models/tensor.h"

namespace leash::models {

// A model that wants more frames than the robot sent gets the oldest one repeated.
Result<Tensors> make_inputs(const Config& config, const wire::Observation& observation,
                            Duration budget);

// The inputs for a grey image from a robot at rest: what a model is warmed and checked with.
Result<Tensors> warm_up_inputs(const Config& config);

}  // namespace leash::models
