// All that a robot's process does on its tick thread, on a real board and in the simulator.
#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <utility>

#include "guard/guard.h"
#include "host/robot/motors/motor_base.h"
#include "robot/robot.h"

namespace leash::host {

// At each wake_at(), the thread has it take() the orders that wait, decide() and, if that is true,
// send(), until a report has `ended`. No call allocates, locks or waits. `clock.now()` is read at
// the last moment.
//
// A tick runs as its period begins, unless the last command left too late for this one's step.
class MotorLoop {
 public:
  // How often the robot's software has ended a lease. It is read here, since orders take a while.
  using Cuts = std::atomic<std::uint64_t>;

  // Places the ticks to suit a camera with that capture time.
  MotorLoop(Instant now, const guard::Limits& limits, std::optional<Instant> a_capture,
            MotorBase& base, const Cuts* cuts = nullptr)
      : base_(base),
        cuts_(cuts),
        grid_{robot::tick_origin(now, a_capture, limits)},
        guard_(limits, grid_),
        undecided_(guard_),
        wake_at_(grid_.origin) {}

  [[nodiscard]] guard::TickGrid grid() const { return grid_; }
  // When the period of the next tick begins.
  [[nodiscard]] Instant next_tick_at() const { return guard_.next_tick_at(); }
  [[nodiscard]] Instant wake_at() const { return wake_at_; }
  // An order that comes before then should be taken at once, since it may call for a renewal.
  [[nodiscard]] bool listens(Instant now) const { return !sending_ && guard_.may_renew(now); }
  // Of the last tick that was decided.
  [[nodiscard]] const guard::Report& report() const { return report_; }

  void take(const guard::Order& order) {
    guard_.take(order);
    ordered_cuts_ = order.cuts;
    if (order.durable && order.durable->renews) renews_for_ = order.durable->first_tick;
  }

  // False between ticks, and while the tick waits for the time that its step needs.
  template <typename Clock>
  bool decide(const Clock& clock) {
    if (renews_for_ > report_.tick && guard_.may_renew(clock.now())) renew(clock);
    if (const Instant now = clock.now(); now < next_tick_at()) {
      wake_at_ = next_look(now);
      return false;
    }
    if (const Instant now = clock.now(); awaits_answer(now)) {
      sense();
      waiting_ = true;
      wake_at_ = std::min(now + kLookEvery, report_.command->accept_by);
      return false;
    }
    if (unnoted_) note_last_command(clock);
    if (renewal_due_) note_renewal();
    if (waiting_ && guard_.may_yet_leave()) ask_again(clock.now());
    sense();
    undecided_ = guard_;
    const Instant now = clock.now();
    const guard::Report report = guard_.tick(now, senses_);
    waiting_ = now < report.not_before;
    if (waiting_) {
      guard_ = undecided_;
      wake_at_ = report.not_before;
      return false;
    }
    report_ = report;
    unnoted_ = report.command.has_value();
    wake_at_ = next_look(now);
    sending_ = true;
    return true;
  }

  // A base that only knows a timeout would take a command that is already void. A plan whose first
  // command is void has not started, and must not put off a stop that is under way. So that tick
  // counts as skipped, and this is false: it has no report.
  template <typename Clock>
  [[nodiscard]] bool send(const Clock& clock) {
    sending_ = false;
    if (!report_.command) {
      base_.on_silent_tick();
      return true;
    }
    sent_at_ = clock.now();
    if (sent_at_ > report_.send_by && decide_again(sent_at_)) sent_at_ = clock.now();
    left_at_ = sent_at_;
    if (sent_at_ <= report_.send_by) {
      base_.send(*report_.command);
      left_at_ = clock.now();
    } else if (report_.started) {
      wake_at_ = next_tick_at();
      guard_ = undecided_;
      unnoted_ = false;
      return false;
    }
    return true;
  }

 private:
  static constexpr Duration kLookEvery = 500us;

  // A keeper may take a command that was put off a little into the next tick.
  bool awaits_answer(Instant now) {
    if (!unnoted_ || sent_at_ > report_.send_by) return false;
    return now < report_.command->accept_by && last_left_at() > report_.command->accept_by;
  }

  // A stall since the decision has left a plan's command too little time on the link. If the tick
  // can still give another command at once, the stall costs no tick.
  bool decide_again(Instant now) {
    const Instant too_late = std::min(report_.command->accept_by, next_tick_at());
    if (report_.command->source != guard::Source::kPlan || now >= too_late) return false;
    guard::Guard again = undecided_;
    const guard::Report report = again.tick(now, senses_);
    if (!report.command || now < report.not_before) return false;
    report_ = report;
    guard_ = again;
    return true;
  }

  template <typename Clock>
  void note_last_command(const Clock& clock) {
    unnoted_ = false;
    if (sent_at_ > report_.send_by) return guard_.unsent();
    const guard::Sending sending{sent_at_, left_at_, base_.left_at()};
    guard_.sent(sending, clock.now());
  }

  // A command that has yet to leave is not lost until the next tick.
  template <typename Clock>
  void renew(const Clock& clock) {
    if (unnoted_ && last_left_at() > report_.command->accept_by) return;
    if (unnoted_) note_last_command(clock);
    sense();
    waiting_ = true;
    const std::optional<guard::Command> renewal = guard_.renewal(clock.now(), senses_);
    if (!renewal) return;
    sent_at_ = clock.now();
    base_.send(*renewal);
    left_at_ = clock.now();
    guard_.renewed(false);
    renewal_due_ = renewal->accept_by;
  }

  // A renewal waits for the base to confirm the command before it, and no nudge tells of that.
  [[nodiscard]] Instant next_look(Instant now) const {
    const bool waits = unnoted_ && renews_for_ > report_.tick && guard_.may_renew(now);
    return std::min(waits ? now + kLookEvery : kNever, next_tick_at());
  }

  // A base that discarded the renewal is braking, and a plan that counted on it would jerk the
  // wheels. So a time that may be the last command's, or is too near the deadline, proves nothing.
  void note_renewal() {
    constexpr Duration kMostError = 100us;
    const Instant left = last_left_at();
    guard_.renewed(left >= sent_at_ && left <= *renewal_due_ - kMostError);
    renewal_due_.reset();
  }

  Instant last_left_at() { return base_.left_at().value_or(left_at_); }

  // A command that was late may have left while this tick waited.
  void ask_again(Instant now) {
    if (const std::optional<Instant> told = base_.left_at(); told && *told <= now) {
      guard_.left_after_all(*told);
    }
  }

  // A stop that is released while a tick waits still holds for that tick.
  void sense() {
    const guard::Senses before = std::exchange(senses_, base_.sense());
    if (waiting_ && before.local_stop) {
      senses_.only_held = before.only_held && (senses_.only_held || !senses_.local_stop);
      senses_.local_stop = true;
    }
    senses_.replaced = cuts_ != nullptr && *cuts_ != ordered_cuts_;
  }

  MotorBase& base_;
  const Cuts* cuts_;
  std::uint64_t ordered_cuts_ = 0;
  guard::TickGrid grid_;
  guard::Guard guard_;
  guard::Guard undecided_;  // As it was before the last tick.
  guard::Senses senses_;
  guard::Report report_;
  Instant wake_at_;
  Instant sent_at_;                     // When the last command's send() began,
  Instant left_at_;                     // and when it returned.
  std::optional<Instant> renewal_due_;  // At the base, if one was sent since.
  Tick renews_for_ = -1;                // The first tick of the last schedule that asked for one.
  bool sending_ = false;
  bool unnoted_ = false;  // The guard has yet to hear what became of that command.
  bool waiting_ = false;  // The base has been sensed for a tick that has not run yet.
};

}  // namespace leash::host
