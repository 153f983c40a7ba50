#include "robot/whereabouts.h"

#include <cmath>

#include "base/time.h"

namespace leash::robot {

void Whereabouts::on_position(Instant now, Instant measured,
                              const std::optional<orders::Position>& position) {
  if (measured > now || measured < measured_) return;
  measured_ = measured;
  position_ = position;
}

void Whereabouts::on_tick(Instant tick_ends, const guard::Report& report) {
  // The base may have kept to the last command through the ticks that never ran.
  double metres = m_s_ * to_seconds(report.skipped * kTickPeriod);
  m_s_ = report.command ? std::abs(report.command->velocity.linear_um_s / 1e6) : 0;
  metres += m_s_ * to_seconds(kTickPeriod);
  if (metres > 0) steps_.push_back({tick_ends, metres});
  while (!steps_.empty() && steps_.front().ends + kPositionLasts < tick_ends) steps_.pop_front();
}

std::optional<Fix> Whereabouts::fix(Instant now) const {
  if (!position_ || measured_ < now - kPositionLasts) return {};
  Fix fix{*position_};
  for (auto step = steps_.rbegin(); step != steps_.rend() && step->ends > measured_; ++step) {
    fix.radius_m += step->metres;
  }
  return fix;
}

}  // namespace leash::robot
