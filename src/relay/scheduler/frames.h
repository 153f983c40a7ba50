// Which frames of a turn are due, and which slots they may take.
#pragma once

#include <cstdint>

#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// Finds the ripest frame, from the one captured at `first_s` on, for each tier that is booked for
// robots of its rank.
void plan_frames(Instant now, RobotLink& robot, const Pool& pool, double first_s);
// Does so for the frames to come, if a call has begun or ended since, or the plan is old and
// its frame is not on the way.
void replan_frames(Instant now, RobotLink& robot, const Pool& pool);

// How strong a claim a waiting frame has on a slot.
enum class Claim : std::uint8_t {
  kNone,
  kSpare,   // If nobody else wants it.
  kShared,  // Robots of a higher rank go first.
  kBooked,
};

Claim claim_of(Instant now, const RobotLink& robot, const Tier& tier, const Pool& pool);

}  // namespace leash::relay
