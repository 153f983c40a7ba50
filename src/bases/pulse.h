// Tells soon when steady odometry has fallen silent.
#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "units/units.h"

namespace leash::bases {

// One thread at a time gives it beats. Any may ask.
class Pulse {
 public:
  void beat(Instant now) {
    constexpr Duration kLeastPatience = 100ms;
    const Duration gap = now - std::max(std::exchange(last_, now), now - kMostPatience);
    long_gap_ = std::max(gap, long_gap_ * 49 / 50);
    due_by_ = now + std::clamp(3 * long_gap_, kLeastPatience, kMostPatience);
    expected_by_ = now + std::clamp(long_gap_ * 3 / 2, kLeastPatience / 2, kMostPatience);
  }
  // Never before the first beat.
  [[nodiscard]] bool overdue(Instant now) const { return now > due_by_.load(); }
  // Likewise, but one beat that is missing is enough.
  [[nodiscard]] bool has_skipped(Instant now) const { return now > expected_by_.load(); }

 private:
  static constexpr Duration kMostPatience = 200ms;

  Instant last_ = Instant::min();
  Duration long_gap_{};  // The longest of late.
  std::atomic<Instant> due_by_ = kNever;
  std::atomic<Instant> expected_by_ = kNever;
};

}  // namespace leash::bases
