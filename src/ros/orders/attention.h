// Whether the bridge may have missed an order that is still on its way.
#pragma once

#include "ros/dds/reach.h"
#include "units/units.h"

namespace leash::ros {

class Attention {
 public:
  // With no look for this long, the process has been paused.
  static constexpr Duration kPause = 1s;
  // A node that has been found offers again what was lost within this.
  static constexpr Duration kCatchUp = 5s;

  // It starts out deaf.
  explicit Attention(Instant now) : now_(now), deaf_since_(now) {}

  // Call it before anything else. `now` never falls.
  void look(Instant now) {
    if (now - now_ > kPause && sure_at_ != kNever) {
      go_deaf();
      sure_at_ = now + kLongestDiscovery;
    }
    now_ = now;
  }
  void go_deaf() {
    deaf_since_ = heard_until();
    sure_at_ = kNever;
  }
  void listen() { sure_at_ = now_ + kLongestDiscovery; }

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
