// How long a robot's disk will last.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace leash::log {

// A robot that is parked now may drive later, so no lower rate is assumed.
inline constexpr double kDrivingBytesPerHour = 5e6;

// Until the disk is full, if nothing is deleted. The robot has written `written` bytes in `uptime`.
inline double hours_left(std::uint64_t free, std::uint64_t written, Duration uptime) {
  const double hours = to_seconds(std::max<Duration>(uptime, 1min)) / 3600;
  return static_cast<double>(free) /
         std::max(static_cast<double>(written) / hours, kDrivingBytesPerHour);
}

}  // namespace leash::log
