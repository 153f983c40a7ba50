// The limits that a robot holds every plan to.
#pragma once

#include <cstdint>

#include "guard/units.h"

namespace leash::guard {

inline constexpr int kMaxPlanSteps = 100;

// One axis, in micrometres or microradians.
struct AxisLimits {
  std::int32_t max_per_s;
  std::int32_t accel_per_s2;  // While speed rises.
  std::int32_t brake_per_s2;  // While speed falls.
};

struct Limits {
  Duration accept_within = 500ms;  // A plan starts only if its frame is at most this old.
  Duration expire_after = 500ms;   // It drives no tick that ends later than this after its frame.
  AxisLimits linear{1'000'000, 1'500'000, 4'000'000};
  AxisLimits angular{1'500'000, 3'000'000, 6'000'000};
};

}  // namespace leash::guard
