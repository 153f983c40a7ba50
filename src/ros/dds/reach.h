// Which nodes the bridge can hear.
#pragma once

#include <cstdint>

namespace leash::ros {

enum class Discovery : std::uint8_t { kLoopback, kLocalhost, kSubnet };

struct Reach {
  std::uint32_t domain = 0;
  Discovery discovery = Discovery::kLocalhost;
  bool takes_raw_images = false;  // So its sockets must hold a burst of megabytes.
};

}  // namespace leash::ros
