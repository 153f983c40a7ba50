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

// Where a position is stuck, and how far from there the robot may be.
struct Freeze {
  std::optional<std::complex<double>> place;  // Absent: wherever the first position is.
  double spread_m = 0;                        // Of the positions, about `place`.
  std::complex<double> at;  // The last position, or that at which it came to rest.
  double radius_m = 0;      // About `at`. It grows with all that is driven.

  bool operator==(const Freeze&) const = default;
};

class Whereabouts {
 public:
  // After that, the robot may have been pushed anywhere.
  static constexpr Duration kPositionLasts = 2s;

  Whereabouts() = default;
  // From the freeze() of the last boot.
  explicit Whereabouts(const std::optional<Freeze>& inherited);

  // With no position, the robot was lost at that time.
  void on_position(Instant now, Instant measured, const std::optional<orders::Position>& position);
  void on_tick(Instant tick_ends, const guard::Report& report);

  [[nodiscard]] std::optional<Fix> fix(Instant now) const;
  // How far it has been told to drive while its position stayed about one place. Zero while the
  // position follows the commands, or those lead nowhere.
  [[nodiscard]] double unseen_m() const;
  // If the position is stuck, or was as the robot came to rest and has not moved since.
  [[nodiscard]] std::optional<Freeze> freeze() const;
  [[nodiscard]] bool rests() const { return m_s_ == 0; }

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
    double stuck_m = 0;  // `led_m`, at the last move before which it was stuck.

    // By the commands, and not by a position that is so far from it.
    [[nodiscard]] bool is_left(double away_m) const;
    [[nodiscard]] bool is_stuck() const;
    // The position has gone from here to `latest` as the commands have.
    [[nodiscard]] bool is_followed_to(std::complex<double> latest) const;
  };

  // The robot came to rest with a stuck position. Its commands then lead no further, so they cannot
  // show that a position which strays is still stuck.
  struct Standstill : Freeze {
    double unseen_m = 0;                  // The most while at rest.
    Instant away_since = Instant::max();  // Of the positions, from `place`.
  };

  void move_to(std::complex<double> at);
  void on_rest();
  void review_standstill(std::complex<double> at);
  [[nodiscard]] const Place* first_doubted() const;  // Null unless the position is stuck.
  [[nodiscard]] std::optional<Freeze> freeze_from_places() const;
  [[nodiscard]] double driven_since_position_m() const;

  std::deque<Place> places_;  // Oldest first. The position may be stuck about any of them.
  double heading_rad_ = 0;    // By the commands.
  std::optional<Standstill> standstill_;
  Instant measured_ = Instant::min();
  std::optional<orders::Position> position_;
  std::deque<Step> steps_;  // Those that a position which still lasts may lack.
  double m_s_ = 0;
};

}  // namespace leash::robot
