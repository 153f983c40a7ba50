#include "guard/limits.h"

#include <algorithm>

#include "guard/limiter.h"

namespace leash::guard {
namespace {

Velocity top_that_stops_in(const Limits& limits, Duration time) {
  // A stop of one step has no braking command that could be late.
  const Duration ramp = std::max(time, kTickPeriod);
  const auto top_of = [&](const AxisLimits& axis) {
    const std::int64_t top = axis.brake_per_s2 / kTicksPerSecond * ramp / kTickPeriod;
    return top < axis.max_per_s ? static_cast<std::int32_t>(top) : kNoSpeedLimit;
  };
  return {top_of(limits.linear), top_of(limits.angular)};
}

}  // namespace

Limits with_stamped_deadlines(Limits limits, Duration lag) {
  limits.base = {.kind = BaseContract::Kind::kStamped, .lag = lag};
  limits.top = top_that_stops_in(limits, kMaxRamp - lag);
  return limits;
}

Limits without_deadlines(Limits limits) {
  limits.base = timing_out(limits.base.timeout);
  limits.top = top_that_stops_in(limits, kStopWithin - kTickPeriod - limits.base.timeout);
  for (AxisLimits* axis : {&limits.linear, &limits.angular}) {
    axis->accel_per_s2 = std::min(axis->accel_per_s2, axis->brake_per_s2);
  }
  return limits;
}

std::optional<BadLimit> find_bad_limit(const Limits& limits) {
  if (limits.accept_within <= 0ms || limits.accept_within > kMaxAcceptWithin) {
    return BadLimit{"accept_within_ms", "must be above 0 and at most 500"};
  }
  if (limits.expire_after < kTickPeriod || limits.expire_after > kMaxExpireAfter) {
    return BadLimit{"expire_after_ms", "must be from 20 to 2000"};
  }

  constexpr std::string_view kPositive = "must be above 0";
  if (limits.linear.max_per_s <= 0) return BadLimit{"max_speed", kPositive};
  if (limits.angular.max_per_s <= 0) return BadLimit{"max_turn_rate", kPositive};

  // Anything less would round down to no change in a tick.
  constexpr std::string_view kOneUnit = "must be at least 0.00005";
  if (limits.linear.accel_per_s2 < kTicksPerSecond) return BadLimit{"max_accel", kOneUnit};
  if (limits.linear.brake_per_s2 < kTicksPerSecond) return BadLimit{"brake", kOneUnit};
  if (limits.angular.accel_per_s2 < kTicksPerSecond) return BadLimit{"max_turn_accel", kOneUnit};
  if (limits.angular.brake_per_s2 < kTicksPerSecond) return BadLimit{"turn_brake", kOneUnit};

  if (time_to_stop(limits, {limits.linear.max_per_s, 0}) > kMaxRamp) {
    return BadLimit{"brake", "must stop the robot from max_speed within 260 ms"};
  }
  if (time_to_stop(limits, {0, limits.angular.max_per_s}) > kMaxRamp) {
    return BadLimit{"turn_brake", "must stop the robot from max_turn_rate within 260 ms"};
  }
  if (limits.stop_within_um < 0) return BadLimit{"stop_within_m", "must be at least 0"};
  // A brake slows each axis by itself, and must not tighten the turn.
  if (limits.min_radius_um != 0) {
    if (std::int64_t{limits.angular.brake_per_s2} * limits.min_radius_um <
        std::int64_t{limits.linear.brake_per_s2} * 1'000'000) {
      return BadLimit{"min_turn_radius_m",
                      "times turn_brake must be at least brake: raise turn_brake"};
    }
    if (limits.stop_within_um > 0) {
      return BadLimit{"stop_within_m", "must be 0 for a base that has a min_turn_radius_m"};
    }
  }

  if (limits.base.timeout == 0ms) return std::nullopt;
  constexpr std::string_view kTimeout = "base_timeout_ms";
  if (limits.base.timeout < kCommandLife) {
    return BadLimit{kTimeout, "must be at least 40, or the base would brake between two ticks"};
  }
  const Velocity fastest{limits.linear.max_per_s, limits.angular.max_per_s};
  if (limits.base.timeout > kStopWithin - time_to_stop(limits, fastest)) {
    return BadLimit{kTimeout,
                    "and the time to brake from top speed must add up to at most 300 ms: shorten "
                    "the base's timeout, or lower max_speed and max_turn_rate"};
  }
  if (limits.base.timeout > limits.expire_after - kTickPeriod) {
    return BadLimit{kTimeout, "must be at least 20 below expire_after_ms, which it counts against"};
  }
  return std::nullopt;
}

}  // namespace leash::guard
