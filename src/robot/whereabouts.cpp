#include "robot/whereabouts.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/time.h"
#include "guard/limits.h"

namespace leash::robot {
namespace {

// Most localisers' noise stays within the first. Commands that lead as far as the second take a
// sound one beyond that, though the wheels slip or lag. Greater noise is judged in that proportion.
constexpr double kNoiseM = 0.2;
constexpr double kClearlyAwayM = 0.5;
constexpr double kMostNoiseM = 10;
// A correction, or a push, turns the position back twice. Noise does so again and again.
constexpr int kReversalsOfNoise = 4;
constexpr double kClearlyFollowedM = 2;
// A sound but slow localiser seems stuck for up to this far at each place.
constexpr double kBetweenPositionsM = 2;
constexpr Duration kLongestStray = 1s;
constexpr std::size_t kMostPlaces = 128;

}  // namespace

bool Whereabouts::Place::is_left(double away_m) const {
  return led_m > kClearlyAwayM * std::max(1.0, away_m / kNoiseM);
}

bool Whereabouts::Place::is_stuck() const {
  return is_left(spread_m) && (moves == 0 || reversals >= kReversalsOfNoise);
}

bool Whereabouts::Place::is_followed_to(std::complex<double> latest) const {
  const double away_m = std::abs(latest - at);
  return moves >= 5 && reversals == 0 && away_m > kClearlyFollowedM &&
         std::abs(away_m - std::abs(led_to)) < away_m / 4;
}

Whereabouts::Whereabouts(const std::optional<Freeze>& inherited) {
  if (inherited) standstill_ = Standstill{*inherited};
}

void Whereabouts::on_position(Instant now, Instant measured,
                              const std::optional<orders::Position>& position) {
  if (measured > now || measured < measured_) return;
  measured_ = measured;
  position_ = position;
  if (!position && standstill_) standstill_->away_since = Instant::max();
  if (!position) return;
  const std::complex<double> at(position->x_m, position->y_m);
  if (standstill_ && !standstill_->place) standstill_->place = standstill_->at = at;
  if (places_.empty()) return places_.push_back({at, driven_since_position_m()});
  const Place& last = places_.back();
  if (std::abs(at - last.at) > (last.is_stuck() ? kClearlyAwayM : kNoiseM)) move_to(at);
  if (standstill_) review_standstill(at);
}

void Whereabouts::review_standstill(std::complex<double> at) {
  const bool is_away =
      std::abs(at - *standstill_->place) > std::max(kClearlyAwayM, standstill_->spread_m);
  Instant& since = standstill_->away_since;
  since = is_away ? std::min(since, measured_) : Instant::max();
  if (is_away && measured_ - since >= kLongestStray) standstill_.reset();
}

std::optional<Freeze> Whereabouts::freeze_from_places() const {
  const Place* doubted = first_doubted();
  if (doubted == nullptr || !position_) return {};
  const Place& place = *std::ranges::find_if(places_, &Place::is_stuck);
  const Place& last =
      *std::find_if(places_.rbegin(), places_.rend(), std::mem_fn(&Place::is_stuck));
  const std::complex<double> at(position_->x_m, position_->y_m);
  return Freeze{place.at, place.spread_m, at, doubted->driven_m + std::abs(last.at - doubted->at)};
}

void Whereabouts::on_rest() {
  const std::optional<Freeze> freeze = freeze_from_places();
  if (!freeze) return;
  if (!standstill_) standstill_ = Standstill{*freeze};
  standstill_->unseen_m = unseen_m();
}

void Whereabouts::move_to(std::complex<double> at) {
  const std::complex<double> move = (at - places_.back().at) * std::polar(1.0, -heading_rad_);
  for (Place& place : places_) {
    if (place.is_stuck()) place.stuck_m = place.led_m;
    place.spread_m = std::max(place.spread_m, std::abs(at - place.at));
    if (place.moves++ == 0) place.way = move;
    if ((move / place.way).real() >= 0) continue;
    place.way = -place.way;
    ++place.reversals;
  }
  const auto followed = std::find_if(places_.rbegin(), places_.rend(),
                                     [&](const Place& place) { return place.is_followed_to(at); });
  places_.erase(places_.begin(), followed.base());
  // After many turns, nobody knows where the commands have led.
  std::erase_if(places_, [](const Place& place) {
    return place.spread_m > kMostNoiseM ||
           (place.driven_m > 2 * place.led_m + kClearlyAwayM && !place.is_stuck());
  });
  // Noise gives a new place with each frame, even at rest.
  const bool is_dense = places_.size() >= 2 && places_.back().stuck_m == 0 &&
                        places_.end()[-2].driven_m - places_.back().driven_m < kNoiseM / 2;
  if (is_dense || places_.size() == kMostPlaces) places_.pop_back();
  places_.push_back({at, driven_since_position_m()});
}

double Whereabouts::unseen_m() const {
  const Place* doubted = first_doubted();
  return std::max(doubted != nullptr ? doubted->driven_m : 0,
                  standstill_ ? standstill_->unseen_m : 0);
}

std::optional<Freeze> Whereabouts::freeze() const {
  if (!standstill_) return freeze_from_places();
  Freeze freeze = *standstill_;
  freeze.radius_m = std::max(freeze.radius_m, standstill_->unseen_m);
  return freeze;
}

const Whereabouts::Place* Whereabouts::first_doubted() const {
  if (std::ranges::none_of(places_, &Place::is_stuck)) return nullptr;
  // A position that has only gone on from a place was sound there. If it was long stuck there, no
  // stray since then shows that it has followed.
  const auto is_in_doubt = [&](const Place& place) {
    if (place.stuck_m > kBetweenPositionsM)
      return place.is_left(std::abs(places_.back().at - place.at));
    return place.is_left(place.spread_m) &&
           (place.stuck_m > 0 || place.moves == 0 || place.reversals > 0);
  };
  return &*std::ranges::find_if(places_, is_in_doubt);
}

void Whereabouts::on_tick(Instant tick_ends, const guard::Report& report) {
  // The base may have kept to the last command through the ticks that never ran, until it
  // stopped by itself.
  double metres = m_s_ * to_seconds(std::min(report.skipped * kTickPeriod, guard::kStopWithin));
  m_s_ = report.command ? std::abs(report.command->velocity.linear_um_s / 1e6) : 0;
  metres += m_s_ * to_seconds(kTickPeriod);
  const Velocity velocity = report.command ? report.command->velocity : Velocity{};
  heading_rad_ += velocity.angular_urad_s / 1e6 * to_seconds(kTickPeriod);
  const std::complex<double> step =
      std::polar(1.0, heading_rad_) * std::copysign(metres, velocity.linear_um_s);
  for (Place& place : places_) {
    place.driven_m += metres;
    place.led_to += step;
    place.led_m = std::max(place.led_m, std::abs(place.led_to));
  }
  if (standstill_) standstill_->radius_m += metres;
  if (m_s_ == 0) on_rest();
  if (metres > 0) steps_.push_back({tick_ends, metres});
  while (!steps_.empty() && steps_.front().ends + kPositionLasts < tick_ends) steps_.pop_front();
}

std::optional<Fix> Whereabouts::fix(Instant now) const {
  if (!position_ || measured_ < now - kPositionLasts) return {};
  Fix fix{*position_, std::max(driven_since_position_m(), unseen_m())};
  if (const auto stuck = freeze_from_places())
    fix.radius_m = std::max(fix.radius_m, stuck->radius_m);
  if (standstill_) {
    const double strayed_m =
        std::abs(std::complex<double>(position_->x_m, position_->y_m) - standstill_->at);
    fix.radius_m = std::max(fix.radius_m, standstill_->radius_m + strayed_m - kNoiseM);
  }
  return fix;
}

double Whereabouts::driven_since_position_m() const {
  double metres = 0;
  for (auto step = steps_.rbegin(); step != steps_.rend() && step->ends > measured_; ++step) {
    metres += step->metres;
  }
  return metres;
}

}  // namespace leash::robot
