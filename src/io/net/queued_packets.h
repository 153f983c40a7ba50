// Guesses how many full packets are still queued for a slow radio. DTLS would drop them if a marked
// packet overtook too many.
#pragma once

#include <algorithm>
#include <cstddef>

#include "io/net/dtls.h"
#include "wire/network.h"
#include "wire/routes/sessions.h"

namespace leash::io {

class QueuedPackets {
 public:
  // Whether a burst is to be marked. Call it as each is sent, with its size before sealing.
  bool marks(Instant now, std::size_t bytes, wire::Mark mark = wire::Mark::kIfSmall) {
    if (bytes < wire::kMaxDatagramBytes) {
      if (mark != wire::Mark::kIfSmall) return mark == wire::Mark::kAlways;
      return gone_at_ <= now + kEach * kMaxOvertaken;
    }
    const auto packets = static_cast<int>((bytes - 1) / wire::kMaxDatagramBytes + 1);
    gone_at_ = std::min(std::max(gone_at_, now) + kEach * packets, now + kLongest);
    return false;
  }

 private:
  static constexpr Duration kEach = 2ms;  // 5 Mbit/s.
  static constexpr Duration kLongest = 300ms;

  Instant gone_at_ = Instant::min();
};

}  // namespace leash::io
