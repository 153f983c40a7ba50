// Decides when a task's goal image goes to the relay: once, and again if the relay lacks it.
#pragma once

#include <algorithm>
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
    takes_goals_ |= digest != 0;
  }

  // True if the image with this digest is to be sent now.
  bool take_turn(Instant now, std::uint64_t digest) {
    if (digest == 0 || digest == sent_) return false;
    // A relay of the first release never takes one. With any other, the robot stands until it has.
    patience_ = digest == tried_ && !takes_goals_ ? std::min(2 * patience_, kLongestPatience)
                                                  : kFirstPatience;
    sent_ = tried_ = digest;
    doubt_from_ = now + patience_;
    return true;
  }

 private:
  // Room for a heartbeat to overtake it.
  static constexpr Duration kFirstPatience = 50ms;
  static constexpr Duration kLongestPatience = 2s;

  std::uint64_t sent_ = 0;  // What the relay holds, or soon will.
  std::uint64_t tried_ = 0;
  Instant doubt_from_ = Instant::min();
  Duration patience_{};
  bool takes_goals_ = false;
};

}  // namespace leash::robot
