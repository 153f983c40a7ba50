// All that a robot's process does on its tick thread, on a real board and in the simulator.
#pragma once

#include <algorithm>
#include <optional>

#include "guard/guard.h"
#include "host/robot/motor_base.h"
#include "robot/robot.h"

namespace leash::host {

// At each wake_at(), the thread has it take() the orders that wait, decide() and, if that is true,
// send(), until a report has `ended`. No call allocates, locks or waits. `clock.now()` is read at
// the last moment.
class MotorLoop {
 public:
  // Places the ticks to suit a camera with that capture time.
  MotorLoop(Instant now, const guard::Limits& limits, std::optional<Instant> a_capture,
            MotorBase& base)
      : base_(base),
        grid_{robot::tick_origin(now, a_capture, limits)},
        guard_(limits, grid_),
        eases_(limits.stop_within_um > 0) {}

  [[nodiscard]] guard::TickGrid grid() const { return grid_; }
  // When the period of the next tick begins.
  [[nodiscard]] Instant next_tick_at() const { return guard_.next_tick_at(); }
  [[nodiscard]] Instant wake_at() const {
    return look_again_at_.value_or(std::min(next_tick_at() + timing_.delay, latest()));
  }
  // Of the last tick that was decided.
  [[nodiscard]] const guard::Report& report() const { return report_; }

  void take(const guard::Order& order) {
    guard_.take(order);
    timing_ = order.timing;
  }

  // False while the tick waits for a schedule that is being synced.
  template <typename Clock>
  bool decide(const Clock& clock) {
    if (report_.command && !look_again_at_) {
      if (const std::optional<Instant> left = base_.left_at()) guard_.sent(*left);
    }
    const guard::Senses senses = base_.sense();
    const Instant now = clock.now();
    if (const Instant until = waits_until(senses); now < until) {
      look_again_at_ = std::min(until, now + kLookEvery);
      return false;
    }
    // A longer one may have been ordered while the thread slept.
    delay_ = std::min(timing_.delay, std::min(now, latest()) - next_tick_at());
    report_ = guard_.tick(now, senses);
    look_again_at_.reset();
    return true;
  }

  template <typename Clock>
  void send(const Clock& clock) {
    if (!report_.command) return;
    base_.send(*report_.command);
    guard_.sent(clock.now());
  }

 private:
  static constexpr Duration kLookEvery = 500us;

  // Whatever it is told, a tick runs in the first half of its period, and before the base would
  // give up on the last command.
  [[nodiscard]] Instant latest() const {
    // An eased stop would roll further if one of its commands were kept for over a period.
    const bool easing =
        eases_ && report_.command && report_.command->source == guard::Source::kBrake;
    const Instant by =
        next_tick_at() + (easing ? std::min(delay_, guard::kMaxTickWait) : guard::kMaxTickWait);
    const bool moves = report_.command && report_.command->velocity != Velocity{};
    return moves ? std::clamp(report_.command->valid_until, next_tick_at(), by) : by;
  }

  // Nothing that the robot's own software or button asks for is kept waiting.
  [[nodiscard]] Instant waits_until(const guard::Senses& senses) const {
    const bool urgent = senses.local_stop || senses.speed_limit_um_s < report_.speed_limit_um_s;
    const bool meant = timing_.await_until < next_tick_at() + kTickPeriod;
    return meant && !urgent ? std::min(timing_.await_until, latest()) : Instant::min();
  }

  MotorBase& base_;
  guard::TickGrid grid_;
  guard::Timing timing_;
  std::optional<Instant> look_again_at_;  // While a tick waits.
  Duration delay_{};                      // That the last tick had.
  guard::Report report_;
  guard::Guard guard_;
  bool eases_;
};

}  // namespace leash::host
