// Heartbeats and offers alone can fill a relay's core. A busy relay therefore asks the nodes that
// have no lease to lose for a respite: more time between one and the next.
#pragma once

#include <algorithm>

#include "guard/units.h"

namespace leash::wire {

inline constexpr Duration kMaxRespite = 600ms;

// From an Echo or a Need.
template <typename Reply>
Duration respite_in(const Reply& reply) {
  return std::min<Duration>(std::chrono::milliseconds(reply.respite_ms()), kMaxRespite);
}

}  // namespace leash::wire
