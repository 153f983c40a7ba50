// Holds a Lease's commands to real time. This half of the guard exists because the host runs late
// and a link lies between it and the motors. It knows what the base has, and for how long.
#pragma once

#include "guard/beat.h"
#include "guard/lease.h"
#include "guard/signals.h"

namespace leash::guard {

// What the tick thread saw of one command.
struct Sending {
  Instant began;                // The call to the base's send(),
  Instant returned;             // and its end.
  std::optional<Instant> told;  // When the base says that it left. Any late time if it has not.
};

class Pacer {
 public:
  Pacer(const Limits& limits, TickGrid grid) : limits_(limits), grid_(grid) {}

  // Each tick makes these calls in this order, as far as it needs them.
  Report begin_tick(Instant now, Timing timing);
  // Falls silent if the base may be braking by itself. True on the tick that ends such a wait.
  bool follow_base(Instant now, bool at_rest, Report& report);
  [[nodiscard]] bool is_too_old(const Schedule& schedule, Instant now) const;
  [[nodiscard]] bool has_time_to_start(const Schedule& schedule, Instant now) const;
  // The running schedule's command for this tick cannot be given in time.
  [[nodiscard]] bool runs_late(const Lease& lease, Instant now) const;
  void give_command(const Lease& lease, Instant now, Report& report);

  // What became of that command. The Guard describes these.
  void sent(const Lease& lease, const Sending& sending, Instant now);
  void sent(const Lease& lease, Instant left, bool lost);
  void unsent();
  [[nodiscard]] bool may_yet_leave() const;
  void left_after_all(Instant left) { beat_.note_left(left); }

  // A stall at the start of the next tick would let the base brake, and a renewal that is sent now
  // can still prevent that. On a keeper, it can also end a brake.
  [[nodiscard]] bool may_renew(Instant now) const;
  [[nodiscard]] Command renewal(FrameNumber frame) const;
  void renewed(bool surely);

  [[nodiscard]] Timing measured_timing() const { return beat_.timing(); }
  [[nodiscard]] Instant next_tick_at() const { return grid_.start_of(tick_ + 1); }
  [[nodiscard]] const Command& last() const { return last_; }
  [[nodiscard]] bool silent() const { return silent_; }
  [[nodiscard]] Instant rests_by() const { return rests_by_; }

 private:
  void fall_silent(Instant now, const Report& report);
  [[nodiscard]] bool brakes_on(Velocity next, std::int32_t speed_limit_um_s) const;
  [[nodiscard]] Instant brakes_until(Instant sent) const;
  [[nodiscard]] bool arrives_in_time(Instant now, Duration lapse) const;
  [[nodiscard]] Instant fresh_until(const Schedule& schedule, bool starts) const;
  [[nodiscard]] bool is_too_soon(Instant now, Velocity next) const;
  [[nodiscard]] Instant waits_until(Instant now) const;
  [[nodiscard]] Instant allowed_at(Velocity next) const;
  [[nodiscard]] Instant not_before(Instant now, Velocity next, bool shortened) const;
  [[nodiscard]] int quarters_to_leave_out(const Lease& lease, Instant now) const;
  [[nodiscard]] int quarters_to_spare(Velocity from) const;
  [[nodiscard]] Velocity full_brake(const Lease& lease, int quarters) const;
  [[nodiscard]] Instant valid_until(const Schedule& running, Source source, int quarters) const;
  [[nodiscard]] Instant accept_by(const Lease& lease, const Command& next, const Report& report,
                                  int quarters) const;
  [[nodiscard]] Instant send_by(const Lease& lease, const Command& next, bool starts) const;
  [[nodiscard]] Instant rest_due(const Lease& lease) const;

  Limits limits_;
  TickGrid grid_;
  Beat beat_;
  Timing timing_;
  Tick tick_ = -1;  // The last to begin.
  Command last_;
  Instant decided_at_;                    // Of `last_`,
  Duration step_{};                       // the time that its step needed,
  std::optional<Instant> due_at_;         // and when it was due, unless it followed a freeze.
  Tick left_in_ = 0;                      // The tick in which it left.
  Instant holds_until_ = Instant::min();  // The base keeps to a command at least until then,
  Instant rests_by_ = Instant::min();     // and is at rest by then if no other follows.
  Instant stop_due_ = kNever;             // P3, for a stop that no plan has surely cut short.
  int spare_quarters_ = 0;                // That the brake may still leave out.
  bool awaits_rest_ = true;
  bool silent_ = true;
  bool sent_late_ = false;
  bool lost_ = false;
  bool unsent_ = false;
  bool renewed_ = false;  // Since `last_`.
  bool overdue_ = false;  // From the last command that it got, the base cannot rest in time.
};

}  // namespace leash::guard
