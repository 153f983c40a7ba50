#include "relay/plans/fit.h"

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/time.h"
#include "guard/limits.h"
#include "wire/network.h"
#include "wire/turns.h"

namespace leash::relay {
namespace {

double limit_of(std::uint32_t micro) { return std::clamp<double>(micro, 1, INT32_MAX) / 1e6; }

double tolerance_of(const wire::ModelOutput& output) {
  if (!output.has_tolerance()) return wire::kUsualTolerance;
  return output.tolerance() > 0 ? std::min(output.tolerance(), wire::kMaxTolerance) : 0;
}

}  // namespace

Fit::Fit(const wire::ModelOutput& output, const wire::Profile& robot)
    : max_m_s_(limit_of(robot.max_speed_um_s())),
      turning_{limit_of(robot.max_turn_rate_urad_s()), robot.min_radius_um() / 1e6},
      lease_(robot.expire_after_us() > 0 ? Duration(robot.expire_after_us())
                                         : guard::kMaxExpireAfter),
      tolerance_(tolerance_of(output)) {}

Result<double> Fit::slowing(std::span<const Steering> steps, Duration each) const {
  double times = 1;
  for (std::size_t nth = 0; nth < steps.size(); ++nth) {
    const auto [v, w] = steps[nth];
    if (!std::isfinite(v) || !std::isfinite(w)) return fail("step {} holds NaN or infinity", nth);
    const double over = times_the_limit(steps[nth]);
    const bool reached = is_reached(nth, each, times);
    // A step that never drives matters only if it shows that the whole answer is nonsense.
    const double most = (1 + tolerance_) * (reached ? 1 : wire::kNonsenseTimes);
    if (over > most * (1 + kRounding)) return too_fast(nth, steps[nth], most);
    if (!reached) continue;
    if (over > 1 + kRounding) times = std::max(times, over);
    if (const Result<> turn = can_turn(steps[nth]); !turn) {
      return fail("step {} {}", nth, turn.error().message);
    }
  }
  return times;
}

double Fit::slowing_of_own(std::span<const Steering> steps, Duration each) const {
  double times = 1;
  for (std::size_t nth = 0; nth < steps.size() && is_reached(nth, each, times); ++nth) {
    const double over = std::min(times_the_limit(steps[nth]), 1.0 + wire::kMaxTolerance);
    if (over > 1 + kRounding) times = std::max(times, over);
  }
  return times;
}

Result<> Fit::can_turn(Steering step) const {
  const auto [v, w] = step;
  const double radius_m = turning_.min_radius_m;
  // A wider turn leaves the plan's path, so a tolerance that was raised for slowing is not for it.
  const double share = std::min<double>(tolerance_, wire::kUsualTolerance) + kRounding;
  if (!wire::is_too_tight(v, w, radius_m, share)) return {};
  return fail("turns on a radius of {:.3g} m, and min_turn_radius_m is {:g}", std::abs(v / w),
              radius_m);
}

bool Fit::is_reached(std::size_t nth, Duration each, double times) const {
  return static_cast<double>(nth) * to_seconds(each) * times < to_seconds(lease_);
}

Velocity Fit::within_limits(Steering step) const {
  const double micro = 1e6 / std::max(1.0, times_the_limit(step));
  return {static_cast<std::int32_t>(std::lround(step.linear_m_s * micro)),
          static_cast<std::int32_t>(std::lround(step.angular_rad_s * micro))};
}

double Fit::times_the_limit(Steering step) const {
  return std::max(std::abs(step.linear_m_s) / max_m_s_,
                  std::abs(step.angular_rad_s) / turning_.max_rad_s);
}

tl::unexpected<Error> Fit::too_fast(std::size_t nth, Steering step, double most) const {
  const bool linear = std::abs(step.linear_m_s) > most * max_m_s_;
  const double limit = linear ? max_m_s_ : turning_.max_rad_s;
  return fail("step {} has {:.4g} {}, and {} is {:g}; model.output.tolerance allows {:.4g}", nth,
              linear ? step.linear_m_s : step.angular_rad_s, linear ? "m/s" : "rad/s",
              linear ? "max_speed" : "max_turn_rate", limit, most * limit);
}

}  // namespace leash::relay
