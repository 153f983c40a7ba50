// Times each stop from odometry, and tells a base that stops too slowly from odometry that lags.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "guard/signals.h"
#include "robot/pilot/timed_stop.h"

namespace leash::host {

inline constexpr std::array kAxes{&Velocity::linear_um_s, &Velocity::angular_urad_s};

// How far a sound base's odometry may be from its commands.
struct OdometryTolerance {
  Duration lag = 200ms;  // From a command until odometry shows it: motors, filters and transport.
  Velocity noise{80'000, 300'000};
};

// Noise hides the very start and end of a stop. So a line is laid through the moments at which the
// speed fell to 80% and to 20%, and gives both. Lag mostly moves that line, and a load or a weak
// brake tilts it. No call allocates.
class StopTimer {
 public:
  using Speeds = std::array<double, 2>;  // In m/s and rad/s.

  explicit StopTimer(OdometryTolerance tolerance) : tolerance_(tolerance) {}

  // Both in order of time.
  void on_command(Instant sent, Velocity velocity, guard::Source source);
  void on_odometry(Instant measured, Speeds speeds);
  void forget_stop() { stop_.reset(); }

  // Once for each stop that came to rest. A fresh plan cuts most short.
  std::optional<robot::TimedStop> take_stop();
  // True once after stops have been too slow by more than noise explains.
  bool take_alarm();
  // Gaps in odometry have hidden several stops, and have not ceased since.
  [[nodiscard]] bool is_blind() const { return blind_; }

 private:
  static constexpr Tick kRemembered = 3 * kTicksPerSecond;

  struct Stop {
    Instant lease_end;
    Velocity told;  // The lease's last command.
    Instant resumed = kNever;
    bool froze = false;  // The commands had a gap, so one in odometry is no fault of its own.
  };
  // One axis of a stop.
  struct Fall {
    double from = 0;
    Duration took{};
    Duration braking{};
    Duration doubt{};  // Both may be out by this much.
  };

  void extend(Instant measured, Speeds speeds);
  void note_hidden(const Stop& stop);
  [[nodiscard]] Tick earliest() const;
  [[nodiscard]] double speed_in(Tick tick, std::size_t axis) const;
  [[nodiscard]] double told_in(Tick tick, std::size_t axis) const;
  [[nodiscard]] double roughness_before(Tick end, std::size_t axis, double peak,
                                        double per_s2) const;
  [[nodiscard]] Duration doubt_of(std::size_t axis, const Stop& stop, double peak,
                                  double braking_s) const;
  [[nodiscard]] std::optional<Fall> fall_of(std::size_t axis, const Stop& stop, Tick last) const;
  void time(const Stop& begun, Tick last);
  void judge(const robot::TimedStop& stop, Duration excess);

  OdometryTolerance tolerance_;
  std::optional<Stop> next_stop_;  // If a plan gave the last command, and gives no other.
  std::optional<Stop> stop_;
  std::optional<Instant> measured_at_;
  Speeds speeds_{};
  Speeds covered_{};
  // A ring of the distances covered at the start of each period, counted from the clock's zero.
  std::array<Speeds, kRemembered> covered_by_{};
  std::array<Velocity, 2 * kRemembered> told_{};  // Likewise, of each period's command.
  Tick told_until_ = 0;
  Tick known_from_ = 0;
  Tick known_until_ = 0;
  Instant bridged_until_;  // The end of the last gap in which a reading was lost.
  std::optional<robot::TimedStop> timed_;
  Duration excess_{};     // Of the stops that no sound one has followed,
  Velocity excess_from_;  // from speeds like these.
  bool alarm_ = false;
  int hidden_ = 0;  // Stops that gaps have hidden, since one was timed.
  bool blind_ = false;
};

}  // namespace leash::host
