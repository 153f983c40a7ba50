// Slows a whole plan along its path, so that no point of the robot passes a guard::RimLimit.
#pragma once

#include "guard/schedule.h"
#include "wire/messages.pb.h"

namespace leash::robot {

// How many times slower the plan must be for the steps that a lease of that length then reaches.
double slowing_for(guard::RimLimit rim, const wire::Plan& plan, Duration lease);
wire::Plan slowed(wire::Plan plan, double times);
// Between two steps that fit, one axis may speed up sooner than the other slows.
bool overshoots(guard::RimLimit rim, const guard::Schedule& schedule);

}  // namespace leash::robot
