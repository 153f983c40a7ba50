// From a robot's observation to a model's inputs.
#pragma once

#include "models/config.h"
#include "models/tensor.h"

namespace leash::models {

// One row's inputs. A model that wants more frames than the robot sent gets the oldest repeated.
Result<Tensors> make_inputs(const Config& config, const wire::Observation& observation,
                            Duration budget);

// What a request holds for these rows: more than one only if the model takes a batch.
Tensors join_rows(const Config& config, std::span<const Tensors* const> rows);

// Sample 0 is a grey view from a robot at rest, which a model is warmed and checked with.
// Each of the others has its own picture, state and length of instruction.
wire::Observation sample_observation(const Config& config, std::size_t sample = 0);

}  // namespace leash::models
