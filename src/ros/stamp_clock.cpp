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
// A lead is taken off until it has not been seen for this long, so one wrong stamp costs no more.
constexpr Duration kLeadLife = 5s;

}  // namespace

StampClock::StampClock(const io::Clock& clock) : clock_(clock), last_(clock.now() - 2 * kSlack) {
  watch();
}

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

  if (stretches_.empty()) stretches_.push_back({now, offset});
  stretches_.back().until = now;
  if (std::chrono::abs(offset - stretches_.back().offset) > kSmallestStep) {
    far_ahead_ &= offset > stretches_.back().offset;
    stretches_.push_back({now, offset});
  }
  while (stretches_.front().until < last_ || stretches_.size() > kMaxStretches) {
    stretches_.pop_front();
  }
}

std::optional<Instant> StampClock::convert(WallTime stamp) {
  const Duration ahead = stamp - clock_.wall();
  watch();
  const Instant now = stretches_.back().until;
  while (!leads_.empty() && leads_.front().seen_at < now - kLeadLife) leads_.pop_front();
  // Stamps fall only if the last one was wild, or their clock has been set back.
  if (std::exchange(last_stamp_, stamp) > stamp) on_new_publisher();
  if (ahead > 0us && !earliest_meaning(stamp)) {
    far_ahead_ |= ahead > kMaxLead && !leads_.empty() && leads_.front().ahead > kMaxLead;
    while (!leads_.empty() && leads_.back().ahead <= ahead) leads_.pop_back();
    leads_.push_back({now, ahead});
    if (ahead > kMaxLead) return std::nullopt;
  }
  if (far_ahead_) return std::nullopt;
  const std::optional<Instant> time =
      earliest_meaning(leads_.empty() ? stamp : stamp - leads_.front().ahead);
  last_ = time.value_or(last_);
  return time;
}

void StampClock::on_new_publisher() {
  far_ahead_ = false;
  std::erase_if(leads_, [](const Lead& lead) { return lead.ahead > kMaxLead; });
}

std::optional<Instant> StampClock::earliest_meaning(WallTime stamp) const {
  std::optional<Instant> earliest;
  for (const Stretch& stretch : stretches_) {
    const Instant time(stamp.time_since_epoch() + stretch.offset - kSlack);
    // A repeated stamp must keep its meaning, so `last_` itself is allowed.
    if (time < last_ || time > stretch.until) continue;
    earliest = std::min(time, earliest.value_or(time));
  }
  return earliest;
}

}  // namespace leash::ros
