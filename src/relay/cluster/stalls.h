// How much a relay's machine holds it up. Stalls of a few tens of milliseconds are too short for a
// robot to tell from its radio's jitter, and yet cost it the slack of a smooth ride.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace leash::relay {

class Stalls {
 public:
  // Call it before each piece of work, with the time for which a timer was set. Work that is
  // `heavy` may itself make the next late, as may any of a relay that is busy.
  void on_work(Instant now, Instant timer, bool heavy) {
    const Instant since = std::max(std::exchange(worked_, now), now - kMost);
    if (std::exchange(was_heavy_, heavy) || std::max(timer, since) > now - kLeast) return;
    share_ = share(now) + to_seconds(now - since) / kFadesS;
    stalled_ = now;
  }

  // Of its time, lately.
  [[nodiscard]] double share(Instant now) const {
    return share_ > 0 ? share_ * std::exp(-to_seconds(now - stalled_) / kFadesS) : 0;
  }
  // If all stall, none is worse than another.
  [[nodiscard]] bool are_worse(Instant now, double others) const {
    return share(now) > std::max(kTelling, kWorse * others);
  }

 private:
  static constexpr Duration kLeast = 8ms;
  static constexpr Duration kMost = 50ms;  // One long pause is no habit.
  static constexpr double kFadesS = 5;
  static constexpr double kTelling = 0.05;
  static constexpr double kWorse = 4;

  Instant worked_ = Instant::min();
  bool was_heavy_ = false;
  double share_ = 0;
  Instant stalled_;
};

}  // namespace leash::relay
