// Heartbeats and offers alone can fill a relay's core. A busy relay therefore throttles the nodes
// that have no lease to lose: it asks for more time between one and the next.
#pragma once

#include <algorithm>

#include "units/units.h"

namespace leash::wire {

// The most that Echo.beat_ms counts for. A robot that hears nothing for 600 ms shakes hands again.
inline constexpr Duration kLongestBeat = 450ms;
inline constexpr Duration kLenderOfferPeriod = 100ms;
inline constexpr Duration kLongestOfferPeriod = 400ms;
inline constexpr Duration kMaxThrottle = 1300ms;

// From an Echo or a Need.
template <typename Reply>
Duration throttle_in(const Reply& reply) {
  return std::min<Duration>(std::chrono::milliseconds(reply.throttle_ms()), kMaxThrottle);
}

}  // namespace leash::wire
