// A node's own clock reading, as it travels in a message and comes back.
#pragma once

#include <algorithm>
#include <cstdint>

#include "units/units.h"

namespace leash::wire {

// Clamped, so that arithmetic on whatever a peer sent cannot overflow.
constexpr Instant to_instant(std::int64_t stamp_us) {
  constexpr std::int64_t kFar = std::int64_t{1} << 60;
  return Instant(Duration(std::clamp(stamp_us, -kFar, kFar)));
}

constexpr std::int64_t to_wire(Instant instant) { return instant.time_since_epoch().count(); }

// For a message's 32-bit durations, which hold over an hour.
constexpr std::uint32_t to_wire(Duration duration) {
  return static_cast<std::uint32_t>(std::clamp<Duration>(duration, 0s, 1h).count());
}

}  // namespace leash::wire
