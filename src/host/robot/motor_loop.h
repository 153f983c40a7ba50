// All that a robot's process does on its tick thread, on a real board and in the simulator.
#pragma once

#include <optional>

#include "guard/guard.h"
#include "host/robot/motor_base.h"
#include "robot/robot.h"

namespace leash::host {

// At each next_tick_at(), the thread has it take() the orders that wait, decide() and send(), until
// a report has `ended`. No call allocates, locks or waits. `clock.now()` is read at the last
// moment.
class MotorLoop {
 public:
  // Places the ticks to suit a camera with that capture time.
  MotorLoop(Instant now, const guard::Limits& limits, std::optional<Instant> a_capture,
            MotorBase& base)
      : base_(base), grid_{robot::tick_origin(now, a_capture, limits)}, guard_(limits, grid_) {}

  [[nodiscard]] guard::TickGrid grid() const { return grid_; }
  [[nodiscard]] Instant next_tick_at() const { return guard_.next_tick_at(); }
  // Of the last decide().
  [[nodiscard]] const guard::Report& report() const { return report_; }

  void take(const guard::Order& order) { guard_.take(order); }

  template <typename Clock>
  void decide(const Clock& clock) {
    if (report_.command) {
      if (const std::optional<Instant> left = base_.left_at()) guard_.sent(*left);
    }
    const guard::Senses senses = base_.sense();
    report_ = guard_.tick(clock.now(), senses);
  }

  template <typename Clock>
  void send(const Clock& clock) {
    if (!report_.command) return;
    base_.send(*report_.command);
    guard_.sent(clock.now());
  }

 private:
  MotorBase& base_;
  guard::TickGrid grid_;
  guard::Report report_;
  guard::Guard guard_;
};

}  // namespace leash::host
