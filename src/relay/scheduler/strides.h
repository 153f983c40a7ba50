// Which frames of a turn are due, and on which tiers.
#pragma once

#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// Whether the robot's turn counts on the tier.
bool is_booked(const RobotLink& robot, const Tier& tier);

// The capture time from which the robot's frames are due on that tier. It is past if the robot has
// no lease and none coming.
double due_from_s(const RobotLink& robot, const Option& option);

// The soonest of those after `after_s`, over the tiers that its turn counts on. With none, `after_s`.
double next_capture_s(const RobotLink& robot, const Pool& pool, double after_s = -INFINITY);

}  // namespace leash::relay
