// What a relay does when its pool cannot give every robot a smooth ride (journal/ride.md).
#pragma once

#include <cstdint>

namespace leash {

enum class Ride : std::uint8_t {
  kAuto,      // Smooth while the pool is only a little short, and otherwise furthest.
  kSmooth,    // Robots take turns at a smooth ride.
  kFurthest,  // More robots drive at once, and brake between their plans.
};

}  // namespace leash
