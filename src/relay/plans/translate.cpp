#include "relay/plans/translate.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <vector>

#include "base/time.h"
#include "guard/limits.h"
#include "relay/plans/waypoints.h"
#include "wire/network.h"

namespace leash::relay {
namespace {

// A model that asks for exactly the limit lands this close to it, in single precision.
constexpr double kRounding = 1e-5;
// Waypoints that lie further apart in time are steered to in several steps.
constexpr Duration kLongestSteer = 100ms;

using Speeds = google::protobuf::RepeatedField<std::int32_t>;

bool add_speed(double per_s, std::uint32_t limit, Speeds& speeds) {
  const double max = std::min<double>(limit, std::numeric_limits<std::int32_t>::max());
  const double micro = per_s * 1e6;
  if (!(std::abs(micro) <= max * (1 + kRounding))) return false;
  speeds.Add(static_cast<std::int32_t>(std::lround(std::clamp(micro, -max, max))));
  return true;
}

bool add_step(double v, double w, const wire::Profile& robot, wire::Plan& plan) {
  return add_speed(v, robot.max_speed_um_s(), *plan.mutable_linear_um_s()) &&
         add_speed(w, robot.max_turn_rate_urad_s(), *plan.mutable_angular_urad_s());
}

bool from_velocities(const wire::ModelOutput& output, const wire::Profile& robot,
                     wire::Plan& plan) {
  for (int i = 0; i < output.values_size(); i += 2) {
    const double v = double{output.values(i)} * output.linear_scale();
    const double w = double{output.values(i + 1)} * output.angular_scale();
    if (!add_step(v, w, robot, plan)) return false;
  }
  return true;
}

// Waypoints say nothing of turn rates, so a sharp corner is no fault of theirs.
bool from_waypoints(const wire::ModelOutput& output, const wire::Profile& robot, wire::Plan& plan,
                    double age_s) {
  const Duration apart(output.step_us());
  const double max_leg_m = robot.max_speed_um_s() / 1e6 * to_seconds(apart) * (1 + kRounding);
  std::vector<Place> waypoints;
  Place last;
  for (int i = 0; i < output.values_size(); i += 2) {
    const Place next =
        Place(output.values(i), output.values(i + 1)) * double{output.linear_scale()};
    if (!(std::abs(next - last) <= max_leg_m)) return false;
    last = waypoints.emplace_back(next);
  }
  const Duration step = std::min(apart, kLongestSteer);
  const auto steps =
      std::min<std::int64_t>(std::ssize(waypoints) * apart / step, guard::kMaxPlanSteps);
  plan.set_step_us(static_cast<std::uint32_t>(step.count()));
  return std::ranges::all_of(
      pursue(waypoints, to_seconds(apart), static_cast<int>(steps), to_seconds(step),
             robot.max_turn_rate_urad_s() / 1e6, age_s),
      [&](Steering next) { return add_step(next.linear_m_s, next.angular_rad_s, robot, plan); });
}

}  // namespace

bool translate(const wire::ModelOutput& output, const wire::Profile& robot, wire::Plan& plan,
               double age_s) {
  const int steps = output.values_size() / 2;
  if (steps == 0 || steps > guard::kMaxPlanSteps || output.values_size() % 2 != 0) return false;
  if (output.step_us() == 0) return false;
  const auto is_small = [](const wire::NamedValue& value) {
    return value.name().size() <= wire::kMaxNameBytes;
  };
  if (output.named_size() > wire::kMaxNamedValues ||
      !std::ranges::all_of(output.named(), is_small)) {
    return false;
  }
  *plan.mutable_named() = output.named();
  plan.set_step_us(output.step_us());
  plan.clear_linear_um_s();
  plan.clear_angular_urad_s();
  switch (output.kind()) {
    case wire::ModelOutput::VELOCITIES:
      return from_velocities(output, robot, plan);
    case wire::ModelOutput::WAYPOINTS:
      return from_waypoints(output, robot, plan, age_s);
    default:
      return false;
  }
}

}  // namespace leash::relay
