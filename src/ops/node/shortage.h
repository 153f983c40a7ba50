// Whether a relay's robots take turns, and how badly. A verdict must not flicker, so each level is
// left at a lower threshold than it is reached.
#pragma once

#include <set>
#include <string>

#include "base/hysteresis.h"
#include "ops/names.h"
#include "units/units.h"

namespace leash::ops {

class ShortageMeter {
 public:
  // Replaces the relay's `short_of_slots` of this moment with a steady one, and sets `shortage` and
  // `turns_follow_slow_spell`.
  void see(Instant now, Instant half_were_slow, RelayState& relay);

 private:
  static constexpr double kLeftAt = 0.75;  // Of the threshold at which a level is reached.

  // After most of its servers were too slow, a relay books them warily for a while. Robots then
  // take turns beside idle slots, which shows nothing of the pool's size.
  struct SlowSpell {
    Instant began = Instant::min();
    Instant felt_until = Instant::min();
    bool was_short = false;  // Before it began.
  };

  // Of one shortage.
  struct Sums {
    Instant seen = Instant::min();
    // Both by the time for a metre, over `max_wait_ms`.
    Hysteresis over_aim{1, kLeftAt};
    Hysteresis starving{kStarvedAfterAims, kLeftAt* kStarvedAfterAims};
    // Fading sums over time, of the robots that a server could plan for. Only their ratios count.
    double seconds = 0;
    double slot_seconds = 0;
    double wanting_s = 0;
    double fresh_s = 0;
    double metres = 0;
    // Robots whose last plans took them nowhere. No number of servers would help those.
    std::set<std::string> told_to_stand;
  };

  bool slow_spell_explains_turns(Instant now, Instant half_were_slow, const RelayState& relay);

  SlowSpell spell_;
  Sums sums_;
  Instant turns_until_ = Instant::min();
  Instant short_until_ = Instant::min();
};

}  // namespace leash::ops
