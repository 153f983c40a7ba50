// What a reply says of itself: the request that it answers, its version, and its load.
#pragma once

#include <string>
#include <string_view>

#include "models/client.h"

namespace leash::models {

// An output that is new whenever the model's process has loaded weights.
inline constexpr std::string_view kLoadName = "load_id";

// The one text or number of that name, which may be repeated for each row. Empty if there is none.
Result<std::string> label_in(const Tensors& message, std::string_view name);

// Fails, with the mend, if the reply lacks anything that the config does not excuse.
Result<wire::ModelVersion> identify(const Config& config, const Reply& reply);

}  // namespace leash::models
