#include "ros/stamp_clock.h"

#include <algorithm>
#include <utility>

namespace leash::ros {
namespace {

// The clocks cannot be read at once. Slewing moves both alike, so only a step changes the offset.
constexpr Duration kMaxReadTime = 100us;
constexpr Duration kSmallestStep = 2 * kMaxReadTime;
// Covers both of those, toward the past.
constexpr Duration kSlack = kMaxReadTime + kSmallestStep;
constexpr std::size_t kMaxStretches = 1000;
// Computers that share a time server are nearer than this.
constexpr Duration kMaxLead = 50ms;
// A lead that is not seen again fades by one part in this many, as fast as NTP slews a clock.
constexpr int kLeadFade = 2000;

}  // namespace

StampClock::StampClock(const io::Clock& clock) : clock_(clock) { watch(); }

void StampClock::watch() {
  Instant before;
  Instant now;
  Duration offset{};
  do {
    before = clock_.now();
    const WallTime wall = clock_.wall();
    now = clock_.now();
    offset = now.time_since_epoch() - wall.time_since_epoch();
  } while (now - before > kMaxReadTime);

  if (stretches_.empty()) stretches_.push_back({now, now, offset});
  const Instant last_seen = std::exchange(stretches_.back().until, now);
  if (std::chrono::abs(offset - stretches_.back().offset) > kSmallestStep) {
    stretches_.push_back({last_seen, now, offset});
  }
  while (stretches_.front().until < last_ || stretches_.size() > kMaxStretches) {
    stretches_.pop_front();
  }
}

std::optional<Instant> StampClock::convert(WallTime stamp) {
  const Duration ahead = stamp - clock_.wall();
  watch();
  const Instant now = stretches_.back().until;
  const Duration lead = std::max(lead_ - (now - lead_seen_at_) / kLeadFade, 0us);
  std::optional<Instant> time = earliest_meaning(stamp - lead);
  if (!time && ahead > lead && ahead <= kMaxLead) {
    lead_ = ahead;
    lead_seen_at_ = now;
    time = earliest_meaning(stamp - lead_);
  }
  last_ = time.value_or(last_);
  return time;
}

std::optional<Instant> StampClock::earliest_meaning(WallTime stamp) const {
  std::optional<Instant> earliest;
  for (const Stretch& stretch : stretches_) {
    const Instant time(stamp.time_since_epoch() + stretch.offset - kSlack);
    // A repeated stamp must keep its meaning, so `last_` itself is allowed.
    if (time < last_ || time < stretch.from - 2 * kSlack || time > stretch.until) continue;
    earliest = std::min(time, earliest.value_or(time));
  }
  return earliest;
}

}  // namespace leash::ros
