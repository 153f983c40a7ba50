// Conversions for code that measures time in fractions.
#pragma once

#include <chrono>

#include "units/units.h"

namespace leash {

using WallTime = std::chrono::sys_time<Duration>;

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace leash
