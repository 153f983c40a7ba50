// Guesses how many full packets are still queued for a slow radio. DTLS would drop them if a marked
// packet overtook too many.
#pragma once

#include <algorithm>
#include <cstddef>

#include "io/net/dtls.h"

namespace leash::io {

class QueuedPackets {
 public:
  void add(Instant now, std::size_t packets) {
    gone_at_ =
        std::min(std::max(gone_at_, now) + kEach * static_cast<int>(packets), now + kLongest);
  }
  [[nodiscard]] bool may_be_overtaken(Instant now) const {
    return gone_at_ <= now + kEach * kMaxOvertaken;
  }

 private:
  static constexpr Duration kEach = 2ms;  // 5 Mbit/s.
  static constexpr Duration kLongest = 300ms;

  Instant gone_at_ = Instant::min();
};

}  // namespace leash::io
