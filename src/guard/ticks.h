// Where the ticks of one boot lie on the robot's clock.
#pragma once

#include "units/units.h"

namespace leash::guard {

struct TickGrid {
  Instant origin;  // The start of tick 0.

  [[nodiscard]] constexpr Instant start_of(Tick tick) const { return origin + tick * kTickPeriod; }

  // The tick that `time` falls in. Negative before the origin.
  [[nodiscard]] constexpr Tick tick_at(Instant time) const {
    const Tick toward_zero = (time - origin) / kTickPeriod;
    return start_of(toward_zero) > time ? toward_zero - 1 : toward_zero;
  }
};

}  // namespace leash::guard
