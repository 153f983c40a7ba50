#include "relay/robots/progress.h"

#include <algorithm>

#include "base/time.h"

namespace leash::relay {
namespace {

// A robot that starts its trip by turning round counts up to this many points that it has not made.
constexpr std::int64_t kTurningError = 3;

}  // namespace

void Progress::on_heartbeat(Instant now, const wire::Heartbeat& beat) {
  const auto at = [&](std::int64_t point) -> Instant& { return passed_[point % passed_.size()]; };
  const bool same_boot = boot_ == beat.boot();
  // Otherwise a robot that restarts often would never be due for a turn.
  if (boot_ && !same_boot && instruction_ != 0)
    before_restart_ = *std::ranges::min_element(passed_);
  if (beat.instruction() > 1 || beat.advanced_mm() >= 1000) before_restart_.reset();

  advanced_m_ = beat.advanced_mm() / 1e3;
  const std::int64_t point = beat.advanced_mm() * kPoints / 1000;
  if (!same_boot || beat.instruction() != instruction_) {
    passed_.fill(before_restart_.value_or(now - std::chrono::milliseconds(beat.waited_ms())));
    point_ = std::max(point, kTurningError);
  }
  boot_ = beat.boot();
  instruction_ = beat.instruction();
  for (point_ = std::max(point_, point - kPoints - 1); point_ < point;) at(++point_) = now;
}

double Progress::wait_s(Instant now, double coast_m, double speed_m_s) const {
  double longest_s = 0;
  for (std::int64_t point = std::max<std::int64_t>(0, point_ - kPoints); point <= point_; ++point) {
    const double to_go_m = static_cast<double>(point + 1) / kPoints + 1 - advanced_m_ - coast_m;
    if (to_go_m <= 0) continue;
    const double waited_s = to_seconds(now - passed_[point % passed_.size()]);
    longest_s = std::max(longest_s, waited_s + to_go_m / speed_m_s);
  }
  return longest_s;
}

}  // namespace leash::relay
