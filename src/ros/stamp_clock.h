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
  // whose clock proves to be ahead has that lead taken off its stamps.
  std::optional<Instant> convert(WallTime stamp);
  // A lead of over 50 ms has been seen twice. A lasting delay would hide that lead, so all stamps
  // are refused until either clock is set by that much.
  [[nodiscard]] bool is_far_ahead() const { return far_lead_ > kMaxLead; }
  void on_new_publisher();

 private:
  // Computers that share a time server are nearer than this.
  static constexpr Duration kMaxLead = 50ms;

  // A time in which the wall clock did not step. Its stamps may name moments before it began, since
  // a driver may stamp "now, less the time since exposure".
  struct Stretch {
    Instant until;
    Duration offset;  // From the wall clock to the robot's.
  };
  struct Lead {
    Instant seen_at;
    Duration ahead;
  };
  // The stamps have fallen by all of a great lead. If they rise again, that was no step.
  struct Fall {
    Instant at;
    Duration ahead_before;
    Duration far_lead;
  };

  // True if this stamp is the one that has ended a great lead.
  bool follow_fall(Instant now, WallTime stamp, Duration ahead);
  void forget_great_leads();
  [[nodiscard]] std::optional<Instant> earliest_meaning(WallTime stamp) const;

  const io::Clock& clock_;
  std::deque<Stretch> stretches_;  // Oldest first.
  Instant last_;
  WallTime last_stamp_;
  Duration last_ahead_{};
  Duration far_lead_{};
  std::optional<Fall> fall_;
  std::deque<Lead> leads_;  // Each is later and smaller than the one before it.
};

}  // namespace leash::ros
