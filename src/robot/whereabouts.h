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
  // How far it has been told to drive while its position stayed about one place. Zero while the
  // position follows the commands, or those lead nowhere.
  [[nodiscard]] double unseen_m() const;

 private:
  struct Step {
    Instant ends;
    double metres = 0;
  };

  // One that the position has clearly moved to, and what has happened since.
  struct Place {
    std::complex<double> at;
    double driven_m = 0;
    std::complex<double> led_to;  // From `at`, by the commands.
    double led_m = 0;             // The farthest that they have led.
    double spread_m = 0;          // The farthest of the later places.
    std::int64_t moves = 0;       // Their number.
    std::complex<double> way;     // Of the first move, as the robot faced. Each reversal flips it.
    std::int64_t reversals = 0;

    [[nodiscard]] bool is_left() const;  // By the commands, and not by the position.
    [[nodiscard]] bool is_stuck() const;
    // The position has gone from here to `latest` as the commands have.
    [[nodiscard]] bool is_followed_to(std::complex<double> latest) const;
  };

  void move_to(std::complex<double> at);
  [[nodiscard]] double driven_since_position_m() const;

  std::deque<Place> places_;  // Oldest first. The position may be stuck about any of them.
  double heading_rad_ = 0;    // By the commands.
  Instant measured_ = Instant::min();
  std::optional<orders::Position> position_;
  std::deque<Step> steps_;  // Those that a position which still lasts may lack.
  double m_s_ = 0;
};

}  // namespace leash::robot
