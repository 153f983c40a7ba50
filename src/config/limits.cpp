#include "config/limits.h"

#include <cmath>

#include "base/time.h"

namespace leash::config {
namespace {

// These only keep the values within their integers. The guard judges them.
constexpr Range kRate{0.001, 1'000};
constexpr Range kDistance{0, 1'000};
constexpr Range kAgeMs{1, 60'000};

void read_micro(Table& table, std::string_view key, std::int32_t& value, Range range = kRate) {
  value = static_cast<std::int32_t>(std::lround(table.number(key, value / 1e6, range) * 1e6));
}

// Either key may be the one that was written, and either can mend it.
void refuse_weak_brake(Table& table, std::string_view speed_key, std::string_view brake_key,
                       const guard::AxisLimits& axis) {
  const double ramp_s = to_seconds(guard::kMaxRamp);
  table.refuse(
      table.has(brake_key) ? brake_key : speed_key,
      fmt::format("the robot must stop within {:g} ms; raise {} to {:g}, or lower {} to {:g}",
                  ramp_s * 1e3, brake_key, std::ceil(axis.max_per_s / ramp_s / 1e3 + 0.05) / 1e3,
                  speed_key, std::floor(axis.brake_per_s2 * ramp_s / 1e3) / 1e3));
}

}  // namespace

guard::Limits read_limits(Table table, guard::Limits limits) {
  limits.accept_within = table.duration("accept_within_ms", limits.accept_within, kAgeMs);
  limits.expire_after = table.duration("expire_after_ms", limits.expire_after, kAgeMs);
  limits.base.timeout = table.duration("base_timeout_ms", limits.base.timeout, {0, 60'000});
  read_micro(table, "max_speed", limits.linear.max_per_s);
  read_micro(table, "max_accel", limits.linear.accel_per_s2);
  read_micro(table, "brake", limits.linear.brake_per_s2);
  read_micro(table, "max_turn_rate", limits.angular.max_per_s);
  read_micro(table, "max_turn_accel", limits.angular.accel_per_s2);
  read_micro(table, "turn_brake", limits.angular.brake_per_s2);
  read_micro(table, "stop_within_m", limits.stop_within_um, kDistance);
  read_micro(table, "min_turn_radius_m", limits.min_radius_um, kDistance);
  const auto bad = guard::find_bad_limit(limits);
  if (bad && bad->key == "brake") {
    refuse_weak_brake(table, "max_speed", bad->key, limits.linear);
  } else if (bad && bad->key == "turn_brake") {
    refuse_weak_brake(table, "max_turn_rate", bad->key, limits.angular);
  } else if (bad) {
    table.refuse(bad->key, bad->rule);
  }
  return limits;
}

}  // namespace leash::config
