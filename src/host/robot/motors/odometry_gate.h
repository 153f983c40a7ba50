// Decides which readings of odometry are evidence of what the wheels do.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "units/units.h"

namespace leash::host {

class OdometryGate {
 public:
  // When a reading that arrived `now` was measured, or nothing if it proves nothing. Those times
  // rise. A stamp in the future is of another clock, so it counts as now while that clock runs.
  std::optional<Instant> admit(Instant now, Instant stamp, double linear_m_s,
                               double angular_rad_s) {
    // The highest stamp is no measure: one wild one would shut out all that follow.
    const bool is_new = stamp > std::exchange(last_stamp_, stamp) && has_moved(now, stamp);
    const bool is_possible =
        std::abs(linear_m_s) < kImpossibleMS && std::abs(angular_rad_s) < kImpossibleRadS;
    const Instant measured = std::min(stamp, now);
    if (!is_new || !is_possible || measured <= std::max(measured_, now - kOldest)) return {};
    admitted_stamp_ = stamp;
    return measured_ = measured;
  }

 private:
  // A frozen stamp that is converted anew for each call jitters, but does not keep pace with time.
  [[nodiscard]] bool has_moved(Instant now, Instant stamp) const {
    const Duration least = stamp > now ? std::min(now - measured_, kOldest) / 2 : 0us;
    return stamp - least > admitted_stamp_ || stamp < admitted_stamp_ - least;
  }

  static constexpr Duration kOldest = 1s;
  // No base is this fast. A counter has wrapped, or the driver has divided by zero.
  static constexpr double kImpossibleMS = 20;
  static constexpr double kImpossibleRadS = 100;

  Instant last_stamp_;
  Instant admitted_stamp_;
  Instant measured_;
};

}  // namespace leash::host
