// Which nodes the bridge can hear.
#pragma once

#include <cstdint>

namespace leash::ros {

enum class Discovery : std::uint8_t { kLoopback, kLocalhost, kSubnet };

struct Reach {
  std::uint32_t domain = 0;
  Discovery discovery = Discovery::kLocalhost;
};

}  // namespace leash::ros
