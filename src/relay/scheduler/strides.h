// Which frames of a turn are due, and on which tiers.
#pragma once

#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// Works out the turn's `dues`: the ripest frame from the one captured at `first_s` on, for each tier that
// the turn counts on.
void plan_frames(Instant now, RobotLink& robot, const Pool& pool, double first_s);

}  // namespace leash::relay
