// Turns one topic's wall-clock stamps into times on the robot's clock, and never too late a time.
#pragma once

#include <deque>
#include <optional>

#include "io/clock.h"

namespace leash::ros {

// After the wall clock steps back, a stamp can stand for two moments. A topic's messages come in
// the order of their capture, so this takes the earliest one that is not before the last message's.
class StampClock {
 public:
  explicit StampClock(const io::Clock& clock);

  // Steps are seen by comparing the two clocks, so call this often while the topic is silent.
  void watch();
  // Absent if the wall clock has not shown `stamp` since the last message's capture. A publisher
  // whose clock proves to be ahead, by up to 50 ms, has that lead taken off its stamps.
  std::optional<Instant> convert(WallTime stamp);

 private:
  // A time in which the wall clock did not step. Neighbours overlap where the step may have been.
  struct Stretch {
    Instant from;
    Instant until;
    Duration offset;  // From the wall clock to the robot's.
  };

  [[nodiscard]] std::optional<Instant> earliest_meaning(WallTime stamp) const;

  const io::Clock& clock_;
  std::deque<Stretch> stretches_;  // Oldest first.
  Instant last_ = Instant::min();
  Duration lead_{};
  Instant lead_seen_at_;
};

}  // namespace leash::ros
