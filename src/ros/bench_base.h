// The bench test, for the base that a bridge's config names.
#pragma once

#include "ros/settings.h"

namespace leash::ros {

// As bases::run_bench_test_at_terminal(). Throws std::runtime_error if DDS or the keeper's port
// cannot be opened.
Result<std::string> test_base(const BridgeConfig& config, int trials);

}  // namespace leash::ros
