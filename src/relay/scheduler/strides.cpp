#include "relay/scheduler/strides.h"

#include <algorithm>

namespace leash::relay {
namespace {

const double kPooled = tune("Pooled", 1);

bool is_booked(const RobotLink& robot, const Tier& tier) {
  if (tier.id == robot.turn->tier || (robot.turn->tiers & tier.bit()) != 0) return true;
  const Booking& booking = tier.booking;
  return kPooled > 0 && booking.lowest_rank <= robot.prospect.rank && robot.prospect.rank <= booking.highest_rank;
}

}  // namespace

void plan_frames(Instant now, RobotLink& robot, const Pool& pool, double first_s) {
  Turn& turn = *robot.turn;
  const RobotTiming& timing = robot.timing;
  const Forecast forecast = robot.outlook.forecast(timing.ramps(), timing.time_at(now));
  turn.last = forecast.likeliest();
  turn.planned = now;
  turn.dues.clear();
  for (const Option& option : robot.prospect.options) {
    const Tier* tier = pool.tier(option.tier);
    if (tier == nullptr || !is_booked(robot, *tier)) continue;
    const Ripe ripe = ripest(timing, forecast, {tier->latency(tier->batch), option.queued_s},
                             option.densest(turn.least_yield).haste, first_s);
    turn.dues.push_back({tier->id, ripe.attempt.window.captured_s - timing.frame_period_s() / 2});
  }
}

}  // namespace leash::relay
