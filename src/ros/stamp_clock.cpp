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
    if (is_far_ahead()) far_lead_ += offset - stretches_.back().offset;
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
  if (follow_fall(now, stamp, ahead)) return std::nullopt;
  if (ahead > 0us && !earliest_meaning(stamp)) {
    if (ahead > kMaxLead && !leads_.empty() && leads_.front().ahead > kMaxLead) {
      far_lead_ = std::max({far_lead_, ahead, leads_.front().ahead});
    }
    while (!leads_.empty() && leads_.back().ahead <= ahead) leads_.pop_back();
    leads_.push_back({now, ahead});
    if (ahead > kMaxLead) return std::nullopt;
  }
  if (is_far_ahead()) return std::nullopt;
  const std::optional<Instant> time =
      earliest_meaning(leads_.empty() ? stamp : stamp - leads_.front().ahead);
  last_ = time.value_or(last_);
  return time;
}

bool StampClock::follow_fall(Instant now, WallTime stamp, Duration ahead) {
  const Duration before = std::exchange(last_ahead_, ahead);
  if (fall_ && now < fall_->at + kLeadLife && ahead > fall_->ahead_before - kMaxLead) {
    far_lead_ = std::max(far_lead_, fall_->far_lead);
    fall_.reset();
  }
  if (std::exchange(last_stamp_, stamp) <= stamp) return false;
  const bool ends_lead = is_far_ahead() && before - ahead >= far_lead_ - kMaxLead;
  if (ends_lead) fall_ = Fall{now, before, far_lead_};
  // A lead that was seen only once was a wild stamp.
  if (ends_lead || !is_far_ahead()) forget_great_leads();
  return ends_lead;
}

void StampClock::on_new_publisher() {
  fall_.reset();
  forget_great_leads();
}

void StampClock::forget_great_leads() {
  far_lead_ = {};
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
