// Which nodes the bridge can hear.
#pragma once

#include <cstdint>

#include "units/units.h"

namespace leash::ros {

// By default, nodes announce themselves every 8 s on Cyclone, and every 3 s on Fast DDS. A node may
// then take a second to list its topics.
inline constexpr Duration kLongestDiscovery = 10s;

enum class Discovery : std::uint8_t { kLoopback, kLocalhost, kSubnet };

struct Reach {
  std::uint32_t domain = 0;
  Discovery discovery = Discovery::kLocalhost;
  bool takes_raw_images = false;  // So its sockets must hold a burst of megabytes.
};

}  // namespace leash::ros
