// Decides when a task's goal image goes to the relay: once, and again if the relay lacks it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/backoff.h"
#include "units/units.h"

namespace leash::robot {

class GoalSender {
 public:
  // The new relay has this image from an earlier stay, or none.
  void on_attached(std::uint64_t held) {
    *this = {};
    sent_ = held;
  }

  // The relay held this image when it got the heartbeat that left at `asked`.
  void on_echo(Instant asked, std::uint64_t digest) {
    // A heartbeat queues behind the image on the radio, so a slow one causes no second copy.
    if (asked >= doubt_from_) sent_ = digest;
  }

  // It went in parts, of which the last has just been acknowledged.
  void on_carried(Instant now) { doubt_from_ = std::max(doubt_from_, now); }

  // True if the image with this digest is to be sent now.
  bool take_turn(Instant now, std::uint64_t digest, std::size_t bytes) {
    if (digest == 0 || digest == sent_) return false;
    const Duration longest = std::max(kPatience, kSlowestByte * static_cast<std::int64_t>(bytes));
    if (digest != tried_) patience_ = Backoff(kPatience, longest);
    sent_ = tried_ = digest;
    doubt_from_ = now + patience_.lengthen();
    return true;
  }

 private:
  // Room for a heartbeat to overtake it. It doubles with each copy, until they take 0.5 Mbit/s.
  static constexpr Duration kPatience = 50ms;
  static constexpr Duration kSlowestByte = 16us;

  std::uint64_t sent_ = 0;  // What the relay holds, or soon will.
  std::uint64_t tried_ = 0;
  Backoff patience_{kPatience, kPatience};
  Instant doubt_from_ = Instant::min();
};

}  // namespace leash::robot
