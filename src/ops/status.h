// `leash status`.
#pragma once

#include <string>

#include "base/result.h"
#include "ops/survey.h"

namespace leash::ops {

// Takes two seconds, to measure rates. It is an Error if no relay answers.
Result<std::string> fleet_status(Relays relays, bool as_json);

}  // namespace leash::ops
