// From a model's output, in its own units, to the steps of a plan.
#pragma once

#include "wire/messages.pb.h"

namespace leash::relay {

// Writes the plan's step length and velocities. False if the output is malformed or asks for more
// than the robot's limits; such an output is refused whole.
bool translate(const wire::ModelOutput& output, const wire::Profile& robot, wire::Plan& plan);

}  // namespace leash::relay
