// Spends idle slots on fresher plans.
//
// At a long expiry, one call a second keeps a robot at full speed, but it then steers by an old
// picture. So while slots and air are idle, calls come sooner, until no plan drives for longer than
// the default expiry would allow.
#pragma once

#include <span>

#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// Sets Turn::sooner_s, once the turns' strides are booked.
void freshen(std::span<RobotLink* const> robots, Pool& pool);

}  // namespace leash::relay
