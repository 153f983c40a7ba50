// From a model's waypoints to the velocities that follow them.
#pragma once

#include <complex>
#include <span>
#include <vector>

namespace leash::relay {

// In metres from the robot at the capture: the real part forward, and the imaginary part left.
using Place = std::complex<double>;

struct Steering {
  double linear_m_s = 0;
  double angular_rad_s = 0;
};

// The robot is meant to be at `waypoints[i]` after (i + 1) * `apart_s`. Gives `steps` velocities,
// each for `step_s`. None is backward, or faster than the path at that time. Those before `age_s`
// will not drive.
std::vector<Steering> pursue(std::span<const Place> waypoints, double apart_s, int steps,
                             double step_s, double max_turn_rad_s, double age_s);

}  // namespace leash::relay
