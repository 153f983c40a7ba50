// Tells soon when a steady topic has fallen silent.
#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "ros/track.h"

namespace leash::ros {

// One thread at a time gives it beats. Any may ask.
class Pulse {
 public:
  void beat(Instant now) {
    constexpr Duration kLeastPatience = 100ms;
    const Duration gap = now - std::max(std::exchange(last_, now), now - kOdometryReach);
    long_gap_ = std::max(gap, long_gap_ * 49 / 50);
    due_by_ = now + std::clamp(3 * long_gap_, kLeastPatience, kOdometryReach);
    expected_by_ = now + std::clamp(long_gap_ * 3 / 2, kLeastPatience / 2, kOdometryReach);
  }
  // Never before the first beat.
  [[nodiscard]] bool overdue(Instant now) const { return now > due_by_.load(); }
  // Likewise, but one beat that is missing is enough.
  [[nodiscard]] bool has_skipped(Instant now) const { return now > expected_by_.load(); }

 private:
  Instant last_ = Instant::min();
  Duration long_gap_{};  // The longest of late.
  std::atomic<Instant> due_by_ = kNever;
  std::atomic<Instant> expected_by_ = kNever;
};

}  // namespace leash::ros
