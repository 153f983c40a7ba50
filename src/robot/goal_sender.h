// Decides when a task's goal image goes to the relay: once, and again if the relay lacks it.
#pragma once

#include <cstdint>

#include "guard/units.h"

namespace leash::robot {

class GoalSender {
 public:
  // A new relay has nothing.
  void on_attached() { *this = {}; }

  // The relay held this image when it got the heartbeat that left at `asked`.
  void on_echo(Instant asked, std::uint64_t digest) {
    // A heartbeat queues behind the image on the radio, so a slow one causes no second copy.
    if (asked >= doubt_from_) sent_ = digest;
  }

  // True if the image with this digest is to be sent now.
  bool take_turn(Instant now, std::uint64_t digest) {
    if (digest == 0 || digest == sent_) return false;
    sent_ = digest;
    doubt_from_ = now + kPatience;
    return true;
  }

 private:
  // Room for a heartbeat to overtake it.
  static constexpr Duration kPatience = 50ms;

  std::uint64_t sent_ = 0;  // What the relay holds, or soon will.
  Instant doubt_from_ = Instant::min();
};

}  // namespace leash::robot
