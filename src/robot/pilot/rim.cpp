#include "robot/pilot/rim.h"

#include <algorithm>

namespace leash::robot {

double slowing_for(guard::RimLimit rim, const wire::Plan& plan, Duration lease) {
  double times = 1;
  for (int i = 0; i < plan.linear_um_s_size() && i * times * Duration(plan.step_us()) < lease;
       ++i) {
    const std::int64_t um_s = rim.speed_um_s({plan.linear_um_s(i), plan.angular_urad_s(i)});
    times = std::max(times, static_cast<double>(um_s) / std::max(rim.um_s, 1));
  }
  return times;
}

wire::Plan slowed(wire::Plan plan, double times) {
  for (auto* axis : {plan.mutable_linear_um_s(), plan.mutable_angular_urad_s()}) {
    for (std::int32_t& speed : *axis) speed = static_cast<std::int32_t>(speed / times);
  }
  plan.set_step_us(static_cast<std::uint32_t>(std::min<double>(plan.step_us() * times, INT32_MAX)));
  plan.set_slowed(static_cast<float>(std::max(plan.slowed(), 1.0F) * times));
  return plan;
}

bool overshoots(guard::RimLimit rim, const guard::Schedule& schedule) {
  Velocity last = schedule.from;
  for (Tick tick = schedule.first_tick; tick < schedule.brake_tick; last = schedule.at(tick++)) {
    const std::int64_t um_s = rim.speed_um_s(schedule.at(tick));
    if (um_s > rim.um_s && um_s >= rim.speed_um_s(last)) return true;
  }
  return false;
}

}  // namespace leash::robot
