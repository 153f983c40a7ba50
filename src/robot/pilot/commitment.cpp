#include "robot/pilot/commitment.h"

#include <algorithm>
#include <utility>

#include "wire/playback.h"

namespace leash::robot {
namespace {

// A robot that has had no lease for longer is too far behind its plan.
constexpr Duration kLongestGap = 500ms;
constexpr int kDelaysAveraged = 4;

}  // namespace

void Commitment::on_start(Instant now, const wire::Plan& plan, Instant captured) {
  if (!wanted_) return forget();
  delay_.add(now - captured, delay_.get() == 0s ? 1 : kDelaysAveraged);
  const bool continues = FrameNumber{plan.frame().number()} > told_before_;
  // One that ends before the next plan could start would guide no step that drives.
  if (!continues && ends() > now + delay_.get()) return;
  *plan_.mutable_linear_um_s() = plan.linear_um_s();
  *plan_.mutable_angular_urad_s() = plan.angular_urad_s();
  plan_.set_step_us(plan.step_us());
  plan_.set_passed_us(0);
  played_to_ = captured;
  told_before_ = told_;
}

wire::Running Commitment::tell(FrameNumber frame, Instant captured, const guard::Limits& limits,
                               std::int32_t speed_limit_um_s) {
  told_ = frame;
  wire::Running running;
  running.set_delay_us(static_cast<std::uint32_t>(delay_.get().count()));
  for (const std::int32_t micro :
       {std::min({limits.linear.max_per_s, limits.top.linear_um_s, speed_limit_um_s}),
        std::min(limits.angular.max_per_s, limits.top.angular_urad_s), limits.linear.accel_per_s2,
        limits.angular.accel_per_s2, limits.linear.brake_per_s2, limits.angular.brake_per_s2,
        limits.min_radius_um}) {
    running.add_limits(static_cast<float>(micro / 1e6));
  }
  *plan_.mutable_limits() = running.limits();
  wire::Playback playback(plan_);
  playback.advance(captured - std::exchange(played_to_, captured));
  if (captured - drove_at_ > kLongestGap || playback.over()) {
    forget();
    return running;
  }
  const Duration step(plan_.step_us());
  for (auto* axis : {plan_.mutable_linear_um_s(), plan_.mutable_angular_urad_s()}) {
    axis->erase(axis->begin(), axis->begin() + playback.passed() / step);
  }
  plan_.set_passed_us(static_cast<std::uint32_t>((playback.passed() % step).count()));
  plan_.set_delay_us(running.delay_us());
  return plan_;
}

}  // namespace leash::robot
