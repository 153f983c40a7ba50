// From a model's output, in its own units, to the steps of a plan.
#pragma once

#include <cmath>

#include "wire/messages.pb.h"

namespace leash::relay {

// Writes the plan's step length and velocities. False if the output is malformed or asks for more
// than the robot's limits; such an output is refused whole. The plan will start `age_s` after
// its frame, if that is known.
bool translate(const wire::ModelOutput& output, const wire::Profile& robot, wire::Plan& plan,
               double age_s = INFINITY);

}  // namespace leash::relay
