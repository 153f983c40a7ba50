// The slow questions, which cruising answers: what can the pool do for a robot, and how many frames
// should a tier's calls hold?
#pragma once

#include "base/random.h"
#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// Works the robot's prospect out again, if it is stale.
void review_prospect(Instant now, RobotLink& robot, const Pool& pool, Random& random);

// The slots that could answer the robot in time, by a quick test that needs no prospect.
int timely_slots(const RobotLink& robot, const Pool& pool);

// Moves the tier's batch size toward the one that gives most for its price, taking this robot as a
// sample of the `robots` that could fill it.
void plan_batch(Tier& tier, const RobotLink& robot, int robots);

}  // namespace leash::relay
