// When servers or a relay return, every robot is overdue. Turns as short as can be would catch up
// soonest, and waste a tenth of the pool. So that lateness is forgiven, and taken back slowly.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace leash::relay {

class Backlog {
 public:
  // `late_s` is that of the first in line.
  double forgiven_s(Instant now, double late_s) {
    began_ = std::min(began_, now);
    const double age_s = to_seconds(now - began_);
    if (age_s < kFoundWithinS) found_s_ = std::max(found_s_, std::min(late_s, kMostS));
    return std::max(0.0, found_s_ - kCatchUp * std::max(0.0, age_s - kFoundWithinS));
  }

 private:
  static constexpr double kFoundWithinS = 2;
  static constexpr double kMostS = 10;
  static constexpr double kCatchUp = 0.15;

  Instant began_ = kNever;
  double found_s_ = 0;
};

}  // namespace leash::relay
