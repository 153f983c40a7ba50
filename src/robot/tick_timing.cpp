#include "robot/tick_timing.h"

#include <algorithm>
#include <utility>

namespace leash::robot {
namespace {

// Longer than any lease that is followed, so no tick is delayed past the end of one.
constexpr Duration kRecent = 2 * guard::kMaxAcceptWithin;
// Each change costs an order.
constexpr Duration kDelayStep = 100us;

Duration lease_length(const guard::Limits& limits) {
  return limits.expire_after - limits.base_timeout;
}

}  // namespace

void TickTiming::note_frame(Instant captured) {
  // A longer lease would gain next to nothing, and have less time to start in.
  if (lease_length(limits_) > limits_.accept_within) return;
  const Duration spare =
      captured + lease_length(limits_) - guard::lease_end(limits_, grid_, captured) - kGridMargin;
  while (!recent_.empty() && recent_.back().spare >= spare) recent_.pop_back();
  recent_.push_back({captured, spare});
  while (recent_.front().captured < captured - kRecent) recent_.pop_front();
}

bool TickTiming::follow_camera(Duration sync) {
  if (recent_.empty()) return false;
  const Duration most = sync < guard::kMaxTickWait ? guard::kMaxTickWait : 0ms;
  const Duration delay =
      std::clamp<Duration>(recent_.front().spare, 0s, most) / kDelayStep * kDelayStep;
  return std::exchange(delay_, delay) != delay;
}

Instant TickTiming::latest(Tick tick, Instant captured, const guard::Schedule* ruling) const {
  if (ruling != nullptr) {
    const bool eases = ruling->eased && tick > ruling->brake_tick && tick <= ruling->rest_tick;
    if (tick < ruling->brake_tick || eases) return due(tick);
  }
  // However late it starts, the new plan is fresh for a whole period.
  const Instant stale = captured + std::min(limits_.accept_within, lease_length(limits_));
  Instant latest =
      std::min(grid_.start_of(tick) + guard::kMaxTickWait, stale - kTickPeriod - kGridMargin);
  // The base keeps to the last command of a lease only until that expires.
  if (ruling != nullptr && tick == ruling->brake_tick)
    latest = std::min(latest, ruling->expires - kGridMargin);
  return std::max(due(tick), latest);
}

}  // namespace leash::robot
