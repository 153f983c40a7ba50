// A node that exits says so until a relay echoes it. Otherwise its silence would pass for a death.
#pragma once

#include <algorithm>

#include "units/units.h"

namespace leash::wire {

class Farewell {
 public:
  // Call it from the time that the node is ready to go, at least every kLongestStep. A longer step
  // was a pause of the process, which must not use up the time for dialling.
  void pass(Instant now) {
    if (last_ != kNever) waited_ += std::min(now - last_, kLongestStep);
    last_ = now;
  }
  // Every message from now on says that the node is leaving.
  void on_said(Instant now) { said_at_ = std::min(said_at_, now); }
  // A relay has echoed the message that left at `sent`.
  void on_echo(Instant sent) { heard_ |= sent >= said_at_; }

  [[nodiscard]] bool said() const { return said_at_ != kNever; }
  [[nodiscard]] Instant said_at() const { return said_at_; }
  [[nodiscard]] bool over() const { return heard_ || waited_ >= kPatience; }

 private:
  // Time to find a link dead, and to dial again.
  static constexpr Duration kPatience = 3s;
  static constexpr Duration kLongestStep = 100ms;

  Instant said_at_ = kNever;
  Instant last_ = kNever;
  Duration waited_{};
  bool heard_ = false;
};

}  // namespace leash::wire
