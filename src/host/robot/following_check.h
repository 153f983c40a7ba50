// Compares the speeds that a base measures with those that it was told.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "guard/limits.h"
#include "log/record.pb.h"

namespace leash::host {

// How far a sound base's odometry may be from its commands.
struct OdometryTolerance {
  Duration lag = 200ms;  // From a command until odometry shows it: motors, filters and transport.
  Velocity noise{80'000, 300'000};
};

// A reading follows if, on each axis, it lies among the commands of the last `lag`, give or take
// `noise`. It may also be a tenth faster than those, or half as fast: loads, floors and skidding
// turns slow every base. No call allocates.
class FollowingCheck {
 public:
  explicit FollowingCheck(OdometryTolerance tolerance) : tolerance_(tolerance) {}

  // Both in order of time.
  void on_command(Instant sent, Velocity velocity);
  void on_odometry(Instant measured, Velocity velocity);

  // Why the robot must be held, if it must.
  [[nodiscard]] std::optional<log::Hindrance::Reason> fault(Instant now) const;
  // A base that has overrun its commands cannot be relied on to stop, so that fault ends only here.
  void clear_fault() { overran_ = false; }

  static constexpr Duration kMaxLag = 1s;

 private:
  struct Sent {
    Instant at = Instant::min();
    Velocity velocity;
  };
  struct Span {
    Velocity low;
    Velocity high;
  };

  [[nodiscard]] std::optional<Span> commands_before(Instant time) const;

  OdometryTolerance tolerance_;
  std::array<Sent, 2 * kMaxLag / kTickPeriod> sent_{};  // A ring.
  std::size_t next_ = 0;
  Instant driven_at_ = Instant::min();  // The last command that was not zero.
  int readings_astray_ = 0;             // In a row.
  Instant astray_since_;
  Instant held_until_ = Instant::min();
  bool overran_ = false;
};

}  // namespace leash::host
