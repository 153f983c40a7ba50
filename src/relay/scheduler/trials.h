// Calls that no turn needs. A trial shows whether a robot that cannot be served now can. A probe
// shows whether a server that gets no work has changed. Both draw on the pool's RetryBudget.
#pragma once

#include "relay/counts.h"
#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// When a robot that cannot be served should next send a frame all the same.
Instant next_trial(Instant now, const RobotLink& robot, const Pool& pool);
// The robot has a new prospect, perhaps on `faster` servers than those that were too late for it.
void review_breakers(RobotLink& robot, const Pool& pool, bool faster);
void on_trial_sent(Instant now, RobotLink& robot, Tier& tier, Pool& pool);
// Makes what use it can of a held frame that is not due. True if it should queue as a trial.
bool try_unasked(Instant now, RobotLink& robot, Pool& pool, Counts& counts);
// Copies the held frame to a server that is due for a probe, if there is one.
void probe(Instant now, RobotLink& robot, Pool& pool, Counts& counts);

}  // namespace leash::relay
