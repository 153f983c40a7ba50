// Whether the bridge may have missed an order that is still on its way.
#pragma once

#include "units/units.h"

namespace leash::ros {

class Attention {
 public:
  // With no look for this long, the process has been paused.
  static constexpr Duration kPause = 1s;
  // Nodes announce themselves, and offer again what was lost, every 3 s. Fast DDS may then take a
  // second to list its topics.
  static constexpr Duration kCatchUp = 5s;

  // It starts out deaf.
  explicit Attention(Instant now) : now_(now), deaf_since_(now) {}

  // Call it before anything else. `now` never falls.
  void look(Instant now) {
    if (now - now_ > kPause && sure_at_ != kNever) {
      go_deaf();
      sure_at_ = now + kCatchUp;
    }
    now_ = now;
  }
  void go_deaf() {
    deaf_since_ = heard_until();
    sure_at_ = kNever;
  }
  void listen() { sure_at_ = now_ + kCatchUp; }

  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] bool sure() const { return now_ >= sure_at_; }
  // What is first heard now may have been said as early as this.
  [[nodiscard]] Instant heard_until() const { return sure() ? now_ : deaf_since_; }

 private:
  Instant now_;
  Instant deaf_since_;
  Instant sure_at_ = kNever;
};

}  // namespace leash::ros
