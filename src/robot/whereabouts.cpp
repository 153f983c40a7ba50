#include "robot/whereabouts.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace leash::robot {
namespace {

// A stuck localiser's noise stays within the first. Commands that lead as far as the second take
// a sound one beyond that, though the wheels slip or lag.
constexpr double kNoiseM = 0.2;
constexpr double kClearlyAwayM = 0.5;

}  // namespace

void Whereabouts::on_position(Instant now, Instant measured,
                              const std::optional<orders::Position>& position) {
  if (measured > now || measured < measured_) return;
  measured_ = measured;
  position_ = position;
  if (!position) return;
  const std::complex<double> at(position->x_m, position->y_m);
  if (!place_ || std::abs(at - place_->at) > (place_->is_left ? kClearlyAwayM : kNoiseM)) {
    place_ = Place{at, driven_since_position_m()};
  }
}

void Whereabouts::on_tick(Instant tick_ends, const guard::Report& report) {
  // The base may have kept to the last command through the ticks that never ran.
  double metres = m_s_ * to_seconds(report.skipped * kTickPeriod);
  m_s_ = report.command ? std::abs(report.command->velocity.linear_um_s / 1e6) : 0;
  metres += m_s_ * to_seconds(kTickPeriod);
  if (place_) {
    const Velocity velocity = report.command ? report.command->velocity : Velocity{};
    place_->driven_m += metres;
    place_->turned_rad += velocity.angular_urad_s / 1e6 * to_seconds(kTickPeriod);
    place_->led_to +=
        std::polar(1.0, place_->turned_rad) * std::copysign(metres, velocity.linear_um_s);
    place_->is_left |= std::abs(place_->led_to) > kClearlyAwayM;
  }
  if (metres > 0) steps_.push_back({tick_ends, metres});
  while (!steps_.empty() && steps_.front().ends + kPositionLasts < tick_ends) steps_.pop_front();
}

std::optional<Fix> Whereabouts::fix(Instant now) const {
  if (!position_ || measured_ < now - kPositionLasts) return {};
  return Fix{*position_, std::max(driven_since_position_m(), unseen_m())};
}

double Whereabouts::driven_since_position_m() const {
  double metres = 0;
  for (auto step = steps_.rbegin(); step != steps_.rend() && step->ends > measured_; ++step) {
    metres += step->metres;
  }
  return metres;
}

}  // namespace leash::robot
