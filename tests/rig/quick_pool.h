// The part of a scenario that small test fleets share.
#pragma once

#include <string>

namespace leash::rig {

// Two relays, and a quick model with slots to spare, so that a few robots drive without a break.
inline std::string quick_pool() {
  return R"(
[relays]
count = 2
[[servers]]
count = 4
slots = 4
median_ms = 100
tail_share = 0
)";
}

}  // namespace leash::rig
