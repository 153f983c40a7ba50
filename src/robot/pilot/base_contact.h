// Whether the Guard can command the base at all. While it cannot, a plan would only waste a slot.
#pragma once

#include "guard/signals.h"
#include "log/record.pb.h"

namespace leash::robot {

// It counts reports and not time, so one long freeze is not blamed on the base.
class BaseContact {
 public:
  // Every tick's, in order.
  void on_report(const guard::Report& report) {
    if (report.froze()) {
      ++freezes_;
    } else if (commanded_) {
      freezes_ = 0;
    }
    commanded_ = report.command.has_value();
    silent_ticks_ = report.awaits_rest ? silent_ticks_ + 1 : 0;
  }

  [[nodiscard]] log::Hindrance::Reason hindrance() const {
    if (silent_ticks_ >= kRestWait / kTickPeriod) return log::Hindrance::BASE_NOT_AT_REST;
    return freezes_ >= kFreezesInARow ? log::Hindrance::COMMANDS_LATE : log::Hindrance::NONE;
  }

 private:
  // A sound base stops in 300 ms and says so soon after. Plans asked for meanwhile are of use.
  static constexpr Duration kRestWait = 1s;
  static constexpr Tick kFreezesInARow = 10;

  bool commanded_ = false;
  Tick silent_ticks_ = 0;
  Tick freezes_ = 0;  // Since a command last left in time and the next tick ran.
};

}  // namespace leash::robot
