// From a model's output, in its own units, to the steps of a plan that fits one robot.
#pragma once

#include <cmath>

#include "base/result.h"
#include "relay/plans/slip.h"
#include "wire/messages.pb.h"

namespace leash::relay {

// What is known of a plan's start.
struct Onset {
  double age_s = INFINITY;      // Of its frame.
  double robot_m_s = INFINITY;  // The robot's mean speed since the capture.
};

// Writes the plan's step length and velocities, all within the robot's limits. An output that is a
// little too fast is slowed along its path, and the plan says by how much. One that is malformed,
// or beyond its tolerance, is refused whole. See "Fitting plans to a robot" in docs/plans.md.
// With the `slip` of the robot's earlier paths, so is a path that the robot is losing.
Result<> translate(const wire::ModelOutput& output, const wire::Profile& robot, wire::Plan& plan,
                   Onset onset = {}, Slip* slip = nullptr);

}  // namespace leash::relay
