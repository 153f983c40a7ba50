// Judges one robot's commands, in order: P1, P2, P3 and the envelope of P4. It states what a
// command may be, where the guard works out what it is.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "guard/limits.h"
#include "lab/audit/promises/stop.h"
#include "lab/audit/promises/verdict.h"
#include "lab/records/records.h"

namespace leash::audit {

// Such as "pickers:7 at 31.20 s, tick 1560".
std::string place_of(std::string_view robot, const records::Motor& row);

struct Step {
  Duration time = kTickPeriod;
  Duration slack{};  // A speed rises for this much less.
  Duration lapse{};  // It may start from a speed that has been braked for this long.
};

// Whether one tick took the speed from `from` as far toward `wanted` as the limits allow that step.
bool follows(const guard::Limits& limits, Step step, Velocity from, Velocity wanted,
             Velocity command);

// What the base adds to a row, counted from when that was sent.
struct Delays {
  Duration arrives{};
  Duration rests{};    // If the row is the first zero of a stop. Below 0 if the base rested before.
  Duration stalled{};  // The recorded pauses and stalls of the robot until the row arrived.
};

// The time in which the full brake ends that speed.
Duration ramp_from(const guard::Limits& limits, Velocity speed);

class MotionJudge {
 public:
  MotionJudge(std::string robot, const guard::Limits& limits, Verdict& verdict)
      : robot_(std::move(robot)), limits_(limits), verdict_(verdict) {}

  // Takes each row that reached a motor. `captured` is of the row's frame, if there was one.
  // The speed limit is the one that the robot's software had set by then. `step_time` is the
  // most that the row's step could have had.
  void see(const records::Motor& row, Instant tick_start, std::optional<Instant> captured,
           std::int32_t speed_limit_um_s, Duration step_time = kTickPeriod, Delays delays = {});
  // The wheels do not jump to a command, so a WheelJudge must see the rows too.
  void note_wheels_ramp() { wheels_ramp_ = true; }
  // The log says that the full brake begins with the next row.
  void note_cut() { cut_ = true; }
  // The next row brakes from a command that never came, so it may equal what the base holds.
  void note_lost_rise() { lost_rise_ = true; }
  // The log says that the lease reaches this far into the next row's tick.
  void note_blend(Duration left) { blend_ = left; }
  // A newer plan's lease has the base hold its speed until then.
  void note_renewal(Instant valid_until) { renewed_until_ = valid_until; }
  // Rows are missing here. The next is judged as if the base were at `speed`.
  void lose_sight(Velocity speed);
  // No row came after the last, though the robot was watched until `at`.
  void end(Duration at);

 private:
  // By how long one axis is ahead of its rates, since a command.
  struct Lead {
    double seconds = 0;
    records::Motor since;
  };

  bool take_as_shortened(const records::Motor& row, Duration step_time);
  bool take_as_blend(const records::Motor& row, Instant tick_start);
  void check_age(const records::Motor& row, Instant arrived, Instant tick_end,
                 std::optional<Instant> captured);
  void check_hold(const records::Motor& row, Instant tick_start, Delays delays);
  [[nodiscard]] bool sat_out(const records::Motor& row) const;
  void check_order(const records::Motor& row);
  void check_slowing(const records::Motor& row, bool may_ease, bool shortened);
  void check_stop(const records::Motor& row, Instant rested);
  void check_envelope(const records::Motor& row);
  void check_rates(const records::Motor& row);
  void check_speed_limit(const records::Motor& row, std::int32_t um_s);
  [[nodiscard]] bool starts_plan(const records::Motor& row) const;
  void breach(Promise promise, const records::Motor& row, std::string_view what);

  std::string robot_;
  guard::Limits limits_;
  Verdict& verdict_;
  records::Motor last_;
  records::Motor last_command_;
  Lead linear_lead_;
  Lead angular_lead_;
  std::optional<records::Motor> last_planned_;
  FrameNumber newest_frame_{};  // Of last_planned_'s boot.
  bool braked_since_plan_ = false;
  Instant lease_end_;
  Instant lease_expires_;   // The latest that it could end.
  int quarters_short_ = 0;  // In this stop.
  Duration blend_{};
  std::optional<Duration> blend_put_off_;
  std::optional<Instant> renewed_until_;
  bool wheels_ramp_ = false;
  bool cut_ = false;
  bool lost_rise_ = false;
  bool stop_judged_ = true;
  std::optional<StopJudge> stop_;  // While the commands since a lease are unbroken and right.
};

// The deadline that the robot gave a row. A base that reads stamps acts on that at its next look,
// up to a lag later, and the row has only the look. `captured` is of the row's frame, if it drove.
Instant deadline_of(const guard::Limits& limits, const records::Motor& row,
                    std::optional<Instant> captured);
// The most time that the step from `last` to `row` could have had: until the tick had to go, or
// went. It had to go when `last` `lapses`, at the latest. If it was `stalled`, that may have been
// after it chose its step.
Duration time_for_step(const records::Motor& last, Instant lapses, const records::Motor& row,
                       Instant tick_start, bool stalled);

// Whether `row` is of the very next tick.
bool joined(const records::Motor& last, const records::Motor& row);
// Whether the limits allow that change in that time.
bool reachable(const guard::Limits& limits, Velocity from, Velocity to, Duration time);
// The latest that a lease for a frame may end.
Instant expiry_of(const guard::Limits& limits, Instant captured);
std::string in_words(Velocity velocity);

// The speed that `row` changed: the last tick's command, or after a gap the base's own speed.
Velocity speed_before(const records::Motor& last, const records::Motor& row);

}  // namespace leash::audit
