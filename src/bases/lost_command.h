// A base that only knows a timeout drives on a lost command whenever that reaches it. This says
// when to put a zero behind one, for a program's own base.
#pragma once

#include <algorithm>
#include <optional>

#include "guard/limiter.h"
#include "guard/signals.h"
#include "host/robot/motors/motor_base.h"

namespace leash::bases {

class LostCommand {
 public:
  explicit LostCommand(const guard::Limits& limits) : limits_(limits) {}

  void note_sent(const guard::Command& command) {
    last_ = command;
    note_left_by(command.accept_by);
  }

  // True once the wheels should have stopped from every command that the base may have got. Any
  // sooner, the zero would jerk them.
  [[nodiscard]] bool needs_zero(Instant now, host::MotorBase& base) {
    if (!limits_.base.only_times_out() || last_.velocity == Velocity{}) return false;
    const std::optional<Instant> left = base.left_at();
    if (!left || *left <= last_.accept_by) return false;
    if (*left < now) note_left_by(*left);
    return now >= rests_by_;
  }

 private:
  void note_left_by(Instant time) {
    rests_by_ = std::max(
        rests_by_, time + limits_.base.timeout + guard::time_to_stop(limits_, last_.velocity));
  }

  guard::Limits limits_;
  guard::Command last_;
  Instant rests_by_ = Instant::min();
};

}  // namespace leash::bases
