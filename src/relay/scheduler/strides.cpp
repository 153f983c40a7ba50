#include "relay/scheduler/strides.h"

#include <algorithm>

namespace leash::relay {

const double kPooled = tune("Pooled", 1);

bool is_booked(const RobotLink& robot, const Tier& tier) {
  if (tier.id == robot.turn->tier) return true;
  const Booking& booking = tier.booking;
  return kPooled > 0 && booking.lowest_rank <= robot.prospect.rank && robot.prospect.rank <= booking.highest_rank;
}

double due_from_s(const RobotLink& robot, const Option& option) {
  const auto& [held, flights] = robot.outlook;
  if (!held && flights.empty()) return -1e9;
  const Window last = flights.empty()
                          ? Window{.captured_s = held->captured_s, .ends_s = held->lease.ends_s}
                          : flights.back().attempt.window;
  // A new task may have cut the lease short.
  const double cut_s = robot.timing.window(last.captured_s).ends_s - last.ends_s - kTickS;
  const Gait& gait = option.densest(robot.turn->least_yield).gait;
  return last.captured_s + gait.period_s(robot.turn->cruising) - std::max(0.0, cut_s) -
         robot.timing.frame_period_s() / 2;
}

double next_capture_s(const RobotLink& robot, const Pool& pool, double after_s) {
  double soonest = INFINITY;
  for (const Option& option : robot.prospect.options) {
    const Tier* tier = pool.tier(option.tier);
    if (tier == nullptr || !is_booked(robot, *tier)) continue;
    const double from_s = due_from_s(robot, option);
    if (from_s > after_s) soonest = std::min(soonest, from_s);
  }
  return soonest == INFINITY ? after_s : soonest;
}

}  // namespace leash::relay
