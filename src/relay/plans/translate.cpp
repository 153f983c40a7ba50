#include "relay/plans/translate.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "base/try.h"
#include "guard/limits.h"
#include "relay/plans/fit.h"
#include "wire/done.h"
#include "wire/network.h"

namespace leash::relay {
namespace {

// Waypoints that lie further apart in time are steered to in several steps.
constexpr Duration kLongestSteer = 100ms;
constexpr Duration kLongestStep = 60s;

// Gives a step's length in a plan that is so many times slower, and notes that in the plan.
Duration slow_down(Duration step, double times, wire::Plan& plan) {
  const auto slowed = std::chrono::ceil<Duration>(step * times);
  plan.set_slowed(slowed > step ? static_cast<float>(1.0 * slowed / step) : 0);
  return slowed;
}

// The `steps` were made to last as long as `given`, and are slowed to last `each`.
void write_steps(std::span<const Steering> steps, Duration given, Duration each, const Fit& fit,
                 wire::Plan& plan) {
  const double pace = 1.0 * given / each;
  plan.set_step_us(static_cast<std::uint32_t>(each.count()));
  plan.clear_linear_um_s();
  plan.clear_angular_urad_s();
  for (const Steering step : steps) {
    const Velocity velocity =
        fit.within_limits({step.linear_m_s * pace, step.angular_rad_s * pace});
    plan.add_linear_um_s(velocity.linear_um_s);
    plan.add_angular_urad_s(velocity.angular_urad_s);
  }
}

Result<> from_velocities(const wire::ModelOutput& output, const Fit& fit, wire::Plan& plan) {
  std::vector<Steering> steps(output.values_size() / 2);
  for (int i = 0; i < std::ssize(steps); ++i) {
    steps[i] = {double{output.values(2 * i)} * output.linear_scale(),
                double{output.values(2 * i + 1)} * output.angular_scale()};
  }
  const Duration given(output.step_us());
  const Duration each = slow_down(given, TRY(fit.slowing(steps, given)), plan);
  write_steps(steps, given, each, fit, plan);
  return {};
}

// Waypoints say nothing of turn rates, so a sharp corner only slows a base that can take it.
Result<> from_waypoints(const wire::ModelOutput& output, const Fit& fit, wire::Plan& plan,
                        Onset onset, Slip* slip) {
  const Duration given(output.step_us());
  std::vector<Place> waypoints;
  std::vector<Steering> legs;
  Place last;
  for (int i = 0; i < output.values_size(); i += 2) {
    const Place next =
        Place(output.values(i), output.values(i + 1)) * double{output.linear_scale()};
    legs.push_back({.linear_m_s = std::abs(next - last) / to_seconds(given)});
    last = waypoints.emplace_back(next);
  }
  const double times = TRY(fit.slowing(legs, given));
  if (stops_out_of_reach(waypoints, to_seconds(given), fit.turning()) &&
      !wire::says_done(output.named())) {
    return fail(
        "the path stops {:.2f} m forward and {:.2f} m left, and with a min_turn_radius_m of {:g} "
        "the robot cannot reach that",
        last.real(), last.imag(), fit.turning().min_radius_m);
  }
  if (const Result<> turn = fit.can_turn(bend_of(waypoints, to_seconds(given), fit.turning()));
      !turn) {
    return fail("the path {}", turn.error().message);
  }
  // Only now, since a path that is dropped must not start the count anew. Noise can make a path
  // seem to stop, and that frees no robot which is lost, nor hides that it is getting lost.
  const bool is_noisy = fit.turning().min_radius_m > 0 && noise_hides_pace(waypoints);
  const std::optional beyond_rad =
      slip != nullptr
          ? beyond_lock(waypoints, to_seconds(given), fit.turning(),
                        (slip->is_lost() || is_noisy) && !wire::says_done(output.named()))
          : std::nullopt;
  if (beyond_rad) slip->add(*beyond_rad, is_noisy);
  if (beyond_rad && slip->is_lost()) {
    return fail("the path turns away faster than a min_turn_radius_m of {:g} can follow",
                fit.turning().min_radius_m);
  }
  const double spread_by = spread(waypoints, to_seconds(given), onset.age_s, onset.robot_m_s);
  const Duration apart = slow_down(given, std::max(times, spread_by), plan);
  const Duration step = std::min(apart, kLongestSteer);
  const auto steps =
      std::min<std::int64_t>(std::ssize(waypoints) * apart / step, guard::kMaxPlanSteps);
  plan.add_onset(onset.age_s);
  plan.add_onset(onset.robot_m_s);
  const auto steer = [&](double age_s) {
    return pursue(waypoints, to_seconds(apart), static_cast<int>(steps), to_seconds(step),
                  fit.turning(), age_s, spread_by > 1 ? age_s : 0);
  };
  std::vector steering = steer(onset.age_s);
  const auto each = std::chrono::floor<Duration>(step * fit.slowing_of_own(steering, step));
  if (each > step) {
    steering = steer(onset.age_s * step / each);  // Less of a slower plan has passed.
    plan.set_slowed(static_cast<float>(1.0 * apart / given * each / step));
  }
  write_steps(steering, step, each, fit, plan);
  return {};
}

}  // namespace

Result<> translate(const wire::ModelOutput& output, const wire::Profile& robot, wire::Plan& plan,
                   Onset onset, Slip* slip) {
  const int steps = output.values_size() / 2;
  if (steps == 0 || steps > guard::kMaxPlanSteps) {
    return fail("they have {} steps, and must have 1 to {}", steps, guard::kMaxPlanSteps);
  }
  const auto is_small = [](const wire::NamedValue& value) {
    return value.name().size() <= wire::kMaxNameBytes;
  };
  const Duration step(output.step_us());
  if (output.values_size() % 2 != 0 || step == 0s || step > kLongestStep ||
      !wire::ModelOutput::Kind_IsValid(output.kind()) ||
      output.named_size() > wire::kMaxNamedValues ||
      !std::ranges::all_of(output.named(), is_small)) {
    return fail("they are malformed");
  }
  *plan.mutable_named() = output.named();
  plan.clear_onset();
  const Fit fit(output, robot);
  return output.kind() == wire::ModelOutput::VELOCITIES
             ? from_velocities(output, fit, plan)
             : from_waypoints(output, fit, plan, onset, slip);
}

}  // namespace leash::relay
