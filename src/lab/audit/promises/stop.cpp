#include "lab/audit/promises/stop.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace leash::audit {
namespace {

// An eased stop commands zero on this tick at the latest.
constexpr Tick kEasedTicks = 14;

}  // namespace

bool brakes_fully(const guard::AxisLimits& axis, std::int32_t from, std::int32_t to) {
  const std::int64_t left = std::abs(std::int64_t{from}) - axis.brake_per_s2 / kTicksPerSecond;
  return std::abs(std::int64_t{to}) <= std::max<std::int64_t>(left, 0);
}

bool is_within_brake(const guard::Limits& limits, Velocity from, Duration braking, Velocity to) {
  const auto within = [&](const guard::AxisLimits& axis, std::int64_t speed, std::int64_t next) {
    const std::int64_t shed = std::clamp<Duration>(braking, 0s, 1min) * axis.brake_per_s2 / 1s;
    return std::abs(next) <= std::max<std::int64_t>(std::abs(speed) - shed, 0);
  };
  return within(limits.linear, from.linear_um_s, to.linear_um_s) &&
         within(limits.angular, from.angular_urad_s, to.angular_urad_s);
}

int quarters_short(const guard::Limits& limits, Velocity from, Velocity to, Duration time) {
  bool longer_fits = true;
  for (int quarters = 0; quarters < 4; ++quarters) {
    bool fits = true;
    const auto slower = [&](const guard::AxisLimits& axis, std::int32_t speed) {
      const std::int32_t whole = std::max(axis.brake_per_s2 / kTicksPerSecond, 0);
      const std::int32_t most = whole - quarters * (whole / 4);
      const std::int32_t step = std::clamp(speed, -most, most);
      fits &= std::abs(step) * 1e6 <= static_cast<double>(time.count()) * axis.brake_per_s2;
      return speed - step;
    };
    if (to == Velocity{slower(limits.linear, from.linear_um_s),
                       slower(limits.angular, from.angular_urad_s)}) {
      return longer_fits ? 0 : quarters;
    }
    longer_fits = fits;
  }
  return 0;
}

std::optional<std::string> StopJudge::see(Velocity command, bool may_ease, bool shortened) {
  const Velocity from = std::exchange(last_, command);
  ticks_ = std::min(ticks_ + 1, kEasedTicks);
  travelled_um_s_ += std::abs(std::int64_t{command.linear_um_s});
  const bool straight_fully =
      shortened || brakes_fully(limits_.linear, from.linear_um_s, command.linear_um_s);
  const bool fully =
      shortened || (straight_fully &&
                    brakes_fully(limits_.angular, from.angular_urad_s, command.angular_urad_s));
  if (!may_ease || limits_.stop_within_um == 0) {
    if (fully) return std::nullopt;
    return "with no plan it did not brake at the full rate";
  }
  if (!eases(start_.linear_um_s, from.linear_um_s, command.linear_um_s) ||
      !eases(start_.angular_urad_s, from.angular_urad_s, command.angular_urad_s)) {
    return "its eased stop slowed too little";
  }
  eased_ |= !straight_fully;
  if (eased_ && travelled_um_s_ > std::int64_t{limits_.stop_within_um} * kTicksPerSecond) {
    return fmt::format("its eased stop travelled over {:g} m", limits_.stop_within_um / 1e6);
  }
  return std::nullopt;
}

// After k ticks, at most 1 - k(k+1)/210 of the speed is left.
bool StopJudge::eases(std::int32_t start, std::int32_t from, std::int32_t to) const {
  constexpr Tick kWhole = kEasedTicks * (kEasedTicks + 1);
  const std::int64_t speed = std::abs(std::int64_t{to});
  return speed == 0 ||
         (speed < std::abs(std::int64_t{from}) &&
          speed * kWhole <= std::abs(std::int64_t{start}) * (kWhole - ticks_ * (ticks_ + 1)));
}

}  // namespace leash::audit
