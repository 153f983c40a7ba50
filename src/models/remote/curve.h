// How long a model takes, as a server would find it.
#pragma once

#include "models/caller.h"

namespace leash::models {

// The median time of a call of so many rows. The model has seen none of their frames, so no cache
// of answers or of features flatters it.
Result<Duration> time_calls(const Config& config, Caller& caller, std::size_t rows);

}  // namespace leash::models
