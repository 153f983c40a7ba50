// One stop, as odometry showed it.
#pragma once

#include "units/units.h"

namespace leash::robot {

struct TimedStop {
  Instant lease_end;
  Velocity from;       // Both are magnitudes. An axis that was too slow to time has zero.
  Duration took{};     // From the lease's end until rest. It includes the odometry's own lag.
  Duration braking{};  // The part of that in which the speed fell.
  bool too_slow = false;
};

}  // namespace leash::robot
