// Keeps DTLS from dropping packets that were only overtaken. DTLS forgets a packet once one that is
// 64 later has been opened, and a batch of frames is some 170 packets. So a packet that would push
// a missing one out of that window waits, unopened, for a few milliseconds at most.
//
// Nothing waits on a session that has lost no packet that way, since each real loss costs the wait.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/backoff.h"
#include "units/units.h"

namespace leash::wire {

// One for each session. Numbers are those that DTLS gives its packets.
class Resequencer {
 public:
  static constexpr std::uint64_t kReplayWindow = 64;
  static constexpr Duration kMostPatience = 16ms;
  static constexpr std::size_t kMostHeld = 1024;

  struct Held {
    std::uint64_t number = 0;
    std::string packet;
    Instant due;
  };

  // True if it has kept the packet for release(). The number need not be authentic.
  bool holds(Instant now, std::uint64_t number, std::string_view packet);
  void on_opened(Instant now, std::uint64_t number);
  // The next packet that is to be opened now. Ask after each packet, and at next_timer().
  std::optional<Held> release(Instant now);
  [[nodiscard]] Instant next_timer() const {
    return held_.empty() ? kNever : held_.begin()->second.due;
  }

  // DTLS would drop it.
  [[nodiscard]] bool is_too_late(std::uint64_t number) const {
    return number + kReplayWindow <= newest_;
  }

 private:
  [[nodiscard]] bool would_push_out(std::uint64_t number) const;

  std::uint64_t newest_ = 0;
  std::uint64_t missing_ = 0;  // Bit n is for the packet n before the newest.
  Backoff patience_{4ms, kMostPatience};
  Instant gapped_;                   // When a packet last went missing.
  Instant raised_ = Instant::min();  // When the patience last was.
  Instant needed_;                   // When a packet last came too late, or would have.
  std::multimap<std::uint64_t, Held> held_;
};

}  // namespace leash::wire
