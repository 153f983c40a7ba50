#include "guard/limiter.h"

#include <algorithm>
#include <cstdint>

namespace leash::guard {
namespace {

// Rounded down, so no tick changes the speed by more than the limit allows.
std::int64_t per_tick(std::int32_t per_s2) { return per_s2 / kTicksPerSecond; }

std::int64_t step_forward(const AxisLimits& axis, std::int64_t from, std::int64_t target) {
  const std::int64_t rise = per_tick(axis.accel_per_s2);
  const std::int64_t fall = per_tick(axis.brake_per_s2);
  if (target >= from) return std::min(target, from + rise);
  if (from >= fall) return std::max(target, from - fall);
  return std::max(target, -rise * (fall - from) / fall);
}

std::int32_t step(const AxisLimits& axis, std::int64_t from, std::int64_t target) {
  return static_cast<std::int32_t>(from >= 0 ? step_forward(axis, from, target)
                                             : -step_forward(axis, -from, -target));
}

Duration time_to_stop(const AxisLimits& axis, std::int64_t from) {
  const std::int64_t fall = per_tick(axis.brake_per_s2);
  return (std::max(from, -from) * kTickPeriod + Duration(fall - 1)) / fall;
}

}  // namespace

Velocity step_toward(const Limits& limits, Velocity from, Velocity target) {
  return {step(limits.linear, from.linear_um_s, target.linear_um_s),
          step(limits.angular, from.angular_urad_s, target.angular_urad_s)};
}

Duration time_to_stop(const Limits& limits, Velocity from) {
  return std::max(time_to_stop(limits.linear, from.linear_um_s),
                  time_to_stop(limits.angular, from.angular_urad_s));
}

}  // namespace leash::guard
