#include "relay/cluster/overload.h"

#include <algorithm>

#include "base/random.h"
#include "base/time.h"
#include "wire/throttle.h"

namespace leash::relay {
namespace {

// Shares of its time.
constexpr double kComfortable = 0.7;
constexpr double kRecovered = 0.8;
constexpr double kOverloaded = 0.92;
constexpr double kThrottleGainS = 0.4;
constexpr double kHarmlessThrottleS = 0.6;
// Slowly, since nodes hear of a shorter throttle only when the longer one is over.
constexpr Duration kThrottleFall = 50ms;
// A relay that shares its core reads as idle until it wants more than its share, and then as full.
constexpr Duration kWaryFor = 10s;
// Robots in their turn send most heartbeats. Under overload a slower failover is the lesser loss.
constexpr double kThrottleInTurn = 1.0 / 3;
// The relay's own routine work takes one part in so many of the throttle.
constexpr int kOwnThrottleIn = 20;
constexpr Duration kLongestOwnPeriod = 200ms;

}  // namespace

void Overload::on_load(Instant now, double busy_share, bool held) {
  const Duration fall = shed_at_ > now - kWaryFor ? 0s : kThrottleFall;
  const Duration step = from_seconds(kThrottleGainS * (busy_share - kComfortable));
  // Once turns are cut, heartbeats and offers are cut in the same proportion.
  const Duration most =
      std::min<Duration>(from_seconds(kHarmlessThrottleS / usable_), wire::kMaxThrottle);
  throttle_ = std::clamp<Duration>(throttle_ + std::max(step, -fall), 0s, most);
  if (throttle_ == 0s) shed_at_.reset();
  strained_ = step > 0s && to_seconds(throttle_) > kHarmlessThrottleS / 2;
  if (busy_share > kOverloaded) {
    shed_at_ = now;
    usable_ = std::max(0.1, usable_ * 0.9);
  } else if (busy_share < kRecovered && !held) {
    usable_ =
        std::min(1.0, usable_ + 0.01 + (kRecovered - busy_share) * std::min(0.25, usable_ / 2));
  }
}

// Links that all got the same would stay as bunched as they were within their shorter period.
Duration Overload::throttle_for(LinkId link, bool in_turn) const {
  if (throttle_ == 0s || (in_turn && !shed_at_)) return 0s;
  const double all_s = to_seconds(throttle_);
  const double less_s = std::min(all_s, kHarmlessThrottleS) *
                        (1 - Random(static_cast<std::uint64_t>(link)).uniform(0.7, 1));
  return from_seconds((all_s - less_s) * (in_turn ? kThrottleInTurn : 1));
}

Duration Overload::stretch(Duration usual) const {
  if (throttle_ == 0s) return usual;
  return std::min(from_seconds(to_seconds(usual + throttle_ / kOwnThrottleIn) / usable_),
                  kLongestOwnPeriod);
}

bool Overload::turns_away(const std::string& robot) const {
  return sheds() && Random(stable_hash(robot)).uniform() > usable_;
}

}  // namespace leash::relay
