// Compares the distance that a base measures with the distance that it was told to cover.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "guard/limits.h"
#include "host/robot/motors/odometry_gate.h"
#include "host/robot/motors/stop_timer.h"
#include "log/record.pb.h"

namespace leash::host {

// On each axis, a base may run a tenth faster than the fastest command of the last `lag`, or half
// as fast as the slowest, give or take `noise`: loads, floors and skidding turns slow every base.
// What it covers outside that band is summed for as long as the sum is positive, so a coarse
// encoder's bursts and gaps cancel. No call allocates.
class FollowingCheck {
 public:
  explicit FollowingCheck(OdometryTolerance tolerance) : tolerance_(tolerance), stops_(tolerance) {}

  // Both in order of time.
  void on_command(Instant sent, Velocity velocity, guard::Source source);
  void on_odometry(Instant arrived, Instant stamp, double linear_m_s, double angular_rad_s);
  // The robot is parked or stopped, as it is before a person pulls it free.
  void set_may_be_moved(bool may) { may_be_moved_ = may; }

  // True once after the base has overrun its commands. It cannot be relied on to stop.
  bool take_overrun();
  // Likewise, after it has stopped too slowly.
  bool take_slow_stops() { return stops_.take_alarm(); }
  std::optional<robot::TimedStop> take_stop() { return stops_.take_stop(); }
  // It has lately been blocked, pushed or deaf, and will be tried again from rest.
  [[nodiscard]] bool astray(Instant now) const { return now < held_until_; }
  // It has given odometry, but has since driven for a second with none that could be judged.
  // Or its odometry has too many gaps to time its stops.
  [[nodiscard]] bool unwatched() const;
  // Forward or back, if there has been a reading. From any thread.
  [[nodiscard]] std::optional<double> measured_m() const {
    const double metres = std::atomic_ref(measured_m_);
    return metres < 0 ? std::nullopt : std::optional(metres);
  }

  static constexpr Duration kMaxLag = 1s;

 private:
  struct Sent {
    Instant at = Instant::min();
    Velocity velocity;
  };
  // The commands that a reading may show.
  struct Span {
    Velocity low;
    Velocity high;
    bool unbroken = true;  // Otherwise the base was left to stop by itself.

    void include(Velocity velocity);
  };
  // One reading, forward or backward on one axis, in m/s or rad/s.
  struct Step {
    Instant at;
    double seconds = 0;
    double speed = 0;
    double low = 0;
    double high = 0;
    double noise = 0;

    [[nodiscard]] double most() const;
    [[nodiscard]] double distance_over() const;
    // The distance beyond the band that a burst of counts or a bump explains.
    [[nodiscard]] double slack(Duration lag) const;
  };
  using Steps = std::array<Step, 4>;  // Forward, backward, left and right.
  // Distance in one direction beyond the band.
  struct Excess {
    double sum = 0;
    Instant since;
    Instant growing_since = kNever;
    // True if it is too much.
    bool add(const Step& step, Duration lag);
  };
  // Distance in one direction short of the band.
  struct Shortfall {
    double sum = 0;
    double asked = 0;
    Instant since;
    bool add(const Step& step);
  };
  // One direction, for a base that has stood though it was told to move.
  struct Rebound {
    double distance = 0;  // Beyond its commands, since it last stood so.
    double net = 0;       // From where it first stood so, with no command followed since.
    double crept = 0;     // What that was when it last stood so.
  };

  [[nodiscard]] std::optional<Span> commands_before(Instant time) const;
  [[nodiscard]] Steps steps_of(Instant measured, StopTimer::Speeds speeds, const Span& told) const;
  bool is_lone_leap(const Steps& steps);
  void judge(const Steps& steps, bool unbroken);
  bool blames_the_base(Instant since, const Step& step, const Rebound& rebound);

  OdometryTolerance tolerance_;
  OdometryGate gate_;
  StopTimer stops_;
  std::array<Sent, 2 * kMaxLag / kTickPeriod> sent_{};  // A ring.
  std::size_t next_ = 0;
  std::array<Excess, 4> excess_{};  // In the order of Steps.
  std::array<Shortfall, 4> shortfall_{};
  std::array<Rebound, 4> rebounds_{};
  std::optional<Instant> measured_at_;
  Span last_told_;                            // That the last reading was judged by.
  Span before_gap_;                           // The same, before the last gap in the readings,
  Instant gap_shows_until_ = Instant::min();  // and until when they may still show it.
  Instant driven_at_ = Instant::min();        // The last command that was not zero.
  Instant still_at_ = Instant::min();         // The last reading of rest.
  Instant blocked_at_ = Instant::min();       // The last of those that should have shown motion.
  Instant leapt_at_ = Instant::min();         // The last that was too fast all by itself.
  bool has_followed_ = true;                  // A command, since it was last blocked.
  std::int64_t shortfalls_ = 0;               // That began a hold.
  Instant held_until_ = Instant::min();
  bool may_be_moved_ = false;
  bool overran_ = false;
  mutable double measured_m_ = -1;
  std::optional<std::int64_t> unwatched_commands_;  // Those that moved it. None before any reading.
};

}  // namespace leash::host
