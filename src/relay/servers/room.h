// How many more slots of a tier could be given to new turns.
#pragma once

#include <algorithm>
#include <cmath>

#include "relay/tune.h"

namespace leash::relay {

class Room {
 public:
  // `calls` is the time since the last call of this, in calls of the tier.
  void watch(double calls, double idle) {
    idle_ += (idle - idle_) * std::min(1.0, calls / TUNE("IDLET", 0.3));
    steady_ =
        std::min(idle_, steady_ + (idle - steady_) * std::min(1.0, calls / TUNE("STEADY", 1.5)));
    promised_ -= promised_ * std::min(1.0, calls / TUNE("PROMT", 0.8));
  }

  // A turn has begun, or if negative, ended. Idle slots will take about a call's time to show it.
  void promise(double slots) {
    promised_ += slots;
    steady_ -= std::max(0.0, slots);
  }

  // How overdue the first in line is, at the relay of a server where that is most.
  void hear_late(double late_s) {
    if (std::isfinite(late_s)) latest_s_ += (std::clamp(late_s, -1e3, 1e3) - latest_s_) / 4;
  }

  // Over several calls' time.
  [[nodiscard]] double steady_slots() const { return steady_; }
  // Other relays see the same room, and take their part of it.
  [[nodiscard]] double slots(int of) const {
    const double others = TUNE("K", 2) * std::max(0.0, promised_ - TUNE("K0", 0.01) * of);
    return idle_ - promised_ - others;
  }
  [[nodiscard]] double latest_elsewhere_s() const { return latest_s_; }

 private:
  double idle_ = 0;
  double steady_ = 0;
  double promised_ = 0;
  double latest_s_ = -1e3;
};

}  // namespace leash::relay
