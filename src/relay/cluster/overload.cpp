#include "relay/cluster/overload.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "base/time.h"
#include "wire/throttle.h"

namespace leash::relay {
namespace {

// Shares of its time.
constexpr double kIdle = 0.4;
constexpr double kPrompt = 0.6;  // Beyond this, the slowest frames and plans wait milliseconds.
constexpr double kComfortable = 0.7;
constexpr double kRecovered = 0.8;
constexpr double kOverloaded = 0.92;
constexpr double kHarmlessThrottleS = 0.6;  // At a pressure of 1.
// These are for each report of its load.
constexpr double kPressureGain = 2.0 / 3;
constexpr double kTurnsKept = 0.9;
// Slowly, since nodes hear of a shorter throttle only when the longer one is over.
constexpr double kPressureFall = 1.0 / 12;
constexpr double kSplitsBeyond = 0.5;
constexpr double kSplitsBatchesBeyond = 1.25;
constexpr double kMostPressure = 10;
constexpr Duration kRelapseRemembered = 1min;
constexpr Duration kRelapsesWithin = 2s;
// Two heartbeats or offers under the longest throttle.
constexpr Duration kLatenessIsToldFor = 4s;
constexpr Duration kRoundTripRise = 2ms;  // With each of those.
constexpr Duration kQueueLasts = 600ms;
// A relay that shares its core reads as idle until it wants more than its share, and then as full.
constexpr Duration kWaryFor = 10s;
// Robots in their turn send most heartbeats. Under overload a slower failover is the lesser loss.
constexpr double kThrottleInTurn = 1.0 / 3;
// The relay's own routine work takes one part in so many of the throttle.
constexpr int kOwnThrottleIn = 20;
constexpr Duration kLongestOwnPeriod = 200ms;

}  // namespace

void Overload::on_load(Instant now, double busy_share, bool held) {
  const double step = kPressureGain * (busy_share - kComfortable);
  if (busy_share > kOverloaded) {
    overloaded_ = now;
    throttles_all_ = true;
    pressure_ = std::max(std::min(1.0, 2 * pressure_ + step), pressure_ / kTurnsKept);
    if (let_go_ > now - kRelapsesWithin) {
      relapsed_ = now;
      pressure_ = std::max(pressure_, let_go_of_);
    }
    pressure_ = std::min(pressure_, kMostPressure);
  } else if (!sheds()) {
    const double fall = overloaded_ > now - kWaryFor ? 0 : kPressureFall;
    const double change = std::max(kPressureGain * (busy_share - kPrompt), -fall);
    pressure_ = std::clamp(pressure_ + change, 0.0, 1.0);
  } else if (busy_share < kIdle && !held && relapsed_ < now - kRelapseRemembered) {
    // Whatever took its time may have gone, and step by step its turns would take seconds to
    // return.
    let_go_ = now;
    let_go_of_ = std::exchange(pressure_, 0);
  } else if (busy_share < kRecovered && !held) {
    const double more = 0.01 + (kRecovered - busy_share) * std::min(0.25, usable() / 2);
    pressure_ = std::max(1.0, 1 / (usable() + more));
  }
  throttles_all_ &= busy();
  uncomfortable_ = step > 0;
}

bool Overload::strained(bool fills_batches) const {
  return uncomfortable_ && pressure_ > (fills_batches ? kSplitsBatchesBeyond : kSplitsBeyond);
}

Duration Overload::throttle() const {
  return std::min<Duration>(from_seconds(kHarmlessThrottleS * pressure_), wire::kMaxThrottle);
}

// Links that all got the same would stay as bunched as they were within their shorter period.
Duration Overload::throttle_for(LinkId link, bool in_turn) const {
  if (!busy() || (in_turn && !throttles_all_)) return 0s;
  const double all_s = to_seconds(throttle());
  const double less_s = std::min(all_s, kHarmlessThrottleS) *
                        (1 - Random(static_cast<std::uint64_t>(link)).uniform(0.7, 1));
  return from_seconds((all_s - less_s) * (in_turn ? kThrottleInTurn : 1));
}

Duration Overload::stretch(Duration usual) const {
  if (!busy()) return usual;
  return std::min(from_seconds(to_seconds(usual + throttle() / kOwnThrottleIn) / usable()),
                  kLongestOwnPeriod);
}

bool Overload::turns_away(const std::string& robot) const {
  return sheds() && Random(stable_hash(robot)).uniform() > usable();
}

Duration Overload::round_trip(Instant now, Duration stated, Duration known) const {
  if (known == 0s || overloaded_ < now - kLatenessIsToldFor) return stated;
  return std::min(stated, known + kRoundTripRise);
}

// Not for as long as it sheds: that can last for good, and a jammed radio would go unnoticed.
bool Overload::is_late(Instant now) const { return overloaded_ > now - kQueueLasts; }

}  // namespace leash::relay
