// The speed that plans are slowed to, under a limit that is set at run time.
#pragma once

#include <cstdint>
#include <deque>

#include "guard/signals.h"

namespace leash::robot {

// A schedule that would pass the limit is cut, and the robot brakes until its next plan. So under a
// limit that keeps falling or jitters, plans stay a little below it.
class SpeedCeiling {
 public:
  // Every tick's, in order. `end` is when that tick's period ends.
  void on_report(Instant end, const guard::Report& report);

  [[nodiscard]] std::int32_t limit_um_s() const { return limit_.um_s; }
  // For a lease that has this long to run.
  [[nodiscard]] guard::SpeedLimit for_lease(Duration length) const;

 private:
  struct Fall {
    Instant at;
    std::int32_t to_um_s;
  };

  guard::SpeedLimit limit_;
  std::int64_t fastest_um_s_ = 0;  // Of the commands since `limit_.since`.
  std::deque<Fall> falls_;         // Of the last second, or ten if they are near the limit.
  Instant now_;
};

}  // namespace leash::robot
