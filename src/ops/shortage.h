// Whether a relay's robots take turns, and how badly. A verdict must not flicker, so each level is
// left at a lower threshold than it is reached.
#pragma once

#include "base/hysteresis.h"
#include "guard/units.h"
#include "ops/names.h"

namespace leash::ops {

class ShortageMeter {
 public:
  // Replaces the relay's `short_of_slots` of this moment with a steady one, and sets `shortage`.
  void see(Instant now, RelayState& relay);

 private:
  static constexpr double kLeftAt = 0.75;  // Of the threshold at which a level is reached.

  Instant seen_ = Instant::min();
  Instant short_until_ = Instant::min();
  // Both by the time for a metre, over `max_wait_ms`.
  Hysteresis over_aim_{1, kLeftAt};
  Hysteresis starving_{kStarvedAfterAims, kLeftAt* kStarvedAfterAims};
  // Fading sums over time, of the robots that a server could plan for. Only their ratios count.
  double seconds_ = 0;
  double slot_seconds_ = 0;
  double wanting_s_ = 0;
  double fresh_s_ = 0;
  double metres_ = 0;
};

}  // namespace leash::ops
