// All that a robot knows of where it is: its last position, and how far it has driven since.
#pragma once

#include <complex>
#include <deque>
#include <optional>

#include "guard/signals.h"
#include "orders/area.h"

namespace leash::robot {

// The robot is within `radius_m` of `position`.
struct Fix {
  orders::Position position;
  double radius_m = 0;

  bool operator==(const Fix&) const = default;
};

class Whereabouts {
 public:
  // After that, the robot may have been pushed anywhere.
  static constexpr Duration kPositionLasts = 2s;

  // With no position, the robot was lost at that time.
  void on_position(Instant now, Instant measured, const std::optional<orders::Position>& position);
  void on_tick(Instant tick_ends, const guard::Report& report);

  [[nodiscard]] std::optional<Fix> fix(Instant now) const;
  // How far it has been told to drive while its position stayed in one place. Zero while the
  // position follows the commands, or those lead nowhere.
  [[nodiscard]] double unseen_m() const { return place_ && place_->is_left ? place_->driven_m : 0; }

 private:
  struct Step {
    Instant ends;
    double metres = 0;
  };

  // Where the position last clearly moved to, and the commands since.
  struct Place {
    std::complex<double> at;
    double driven_m = 0;
    std::complex<double> led_to;  // From `at`, along the heading that the robot had there.
    double turned_rad = 0;
    bool is_left = false;  // By those commands.
  };

  [[nodiscard]] double driven_since_position_m() const;

  std::optional<Place> place_;
  Instant measured_ = Instant::min();
  std::optional<orders::Position> position_;
  std::deque<Step> steps_;  // Those that a position which still lasts may lack.
  double m_s_ = 0;
};

}  // namespace leash::robot
