#include "robot/pilot/early_start.h"

#include <algorithm>

namespace leash::robot {

Duration lapse_on_keeper(const guard::Limits& limits, guard::TickGrid grid,
                         const guard::Schedule& last, Tick first, Instant durable,
                         Duration behind) {
  // A command is a tick ahead of the wheels as it is given. With half a tick more, they go on
  // rising between the end of a lease's last tick and its expiry.
  constexpr Duration kLead = kTickPeriod * 3 / 2;
  const Instant begins = grid.start_of(first);
  Duration brakes = 0ms;
  Duration rises = kLead - behind;
  if (last.runs_out && first > last.brake_tick) {
    const Instant from = std::max(last.expires, begins - kTickPeriod);
    const Instant turns = std::min(std::max(durable, from), begins);
    brakes = turns - from;
    rises += begins - turns;
  }
  const Duration net = brakes - rises * limits.linear.accel_per_s2 / limits.linear.brake_per_s2;
  // The first step takes kSpareTime at most, and the tail can take one whole tick more.
  if (net > guard::kSpareTime + kTickPeriod / 2) return guard::kSpareTime + kTickPeriod;
  return std::clamp<Duration>(net, 0ms, guard::kSpareTime);
}

std::int32_t overstated_um_s(const guard::Limits& limits, const guard::Report& report) {
  const bool brakes = guard::starts_between_ticks(limits) && report.command &&
                      report.command->source == guard::Source::kBrake;
  const auto behind =
      static_cast<std::int32_t>(limits.linear.accel_per_s2 * report.wheels_behind / 1s);
  return std::max(behind, brakes ? limits.linear.brake_per_s2 / kTicksPerSecond / 2 : 0);
}

}  // namespace leash::robot
