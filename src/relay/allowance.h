// The most of a pool that one robot can take. Pacing believes what robots say of their waits,
// speeds and cameras, so one that lies, floods or is merely stuck would be served for ever. This
// counts only what the relay itself has handed out, and a fairly paced robot never reaches it.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace leash::relay {

class Allowance {
 public:
  void spend(double server_s) { spent_s_ += server_s; }

  // `share` is the slots that its weight earns, and `reserved` those that are kept for it now.
  void settle(Instant now, double share, double reserved, Duration max_wait) {
    const double elapsed_s = to_seconds(now - std::min(now, settled_));
    settled_ = now;
    const double earned_s = kLeeway * share * elapsed_s;
    spent_s_ = std::max(0.0, spent_s_ - earned_s);
    reserved_s_ = std::max(0.0, reserved_s_ + reserved * std::min(elapsed_s, 1.0) - earned_s);
    // Turns grow with the longest wait.
    const double most_s = kBurstS + 2 * share * to_seconds(max_wait);
    exhausted_ = std::max(spent_s_, reserved_s_) > most_s - (exhausted_ ? kTurnS : 0);
  }

  [[nodiscard]] bool exhausted() const { return exhausted_; }

 private:
  static constexpr double kLeeway = 1.25;
  // In seconds of server time: the first turn of a very slow robot, and an ordinary turn.
  static constexpr double kBurstS = 60;
  static constexpr double kTurnS = 15;

  Instant settled_ = kNever;
  double spent_s_ = 0;
  double reserved_s_ = 0;
  bool exhausted_ = false;
};

}  // namespace leash::relay
