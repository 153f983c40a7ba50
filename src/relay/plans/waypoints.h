// From a model's waypoints to the velocities that follow them.
#pragma once

#include <complex>
#include <optional>
#include <span>
#include <vector>

namespace leash::relay {

// In metres from the robot at the capture: the real part forward, and the imaginary part left.
using Place = std::complex<double>;

// A model that asks for exactly some value lands this close to it, in single precision.
inline constexpr double kRounding = 1e-5;

struct Steering {
  double linear_m_s = 0;
  double angular_rad_s = 0;
};

struct Turning {
  double max_rad_s = 0;
  double min_radius_m = 0;  // Zero: the base can turn on the spot.
};

// The robot is meant to be at `waypoints[i]` after (i + 1) * `apart_s`. Gives `steps` velocities,
// each for `step_s`. None is backward, or faster than the path at that time, as far as noise lets
// that be told. None is too tight for `turning`, but any may turn too fast. Those before `age_s`
// will not drive. A robot that may be `behind_s` behind the path stays that much later.
std::vector<Steering> pursue(std::span<const Place> waypoints, double apart_s, int steps,
                             double step_s, Turning turning, double age_s, double behind_s = 0);

// The path's mean pace and turn rate, which have nothing to do with where the robot points. Zero if
// noise could explain its bend, or a steered base has its own rule for such a path.
Steering bend_of(std::span<const Place> waypoints, double apart_s, Turning turning);

// The angle by which the path leads further left, or if negative right, than a steered base's
// tightest turn. Zero if it does not. None if the path stays or stops, or the base is not steered.
std::optional<double> beyond_lock(std::span<const Place> waypoints, double apart_s, Turning turning,
                                  bool even_if_it_stops);

// Whether the path leads somewhere, but with so much noise that it seems to stop even if it goes
// on.
bool noise_hides_pace(std::span<const Place> waypoints);

// Whether the path stops beside or behind a steered base, which pursue() then brings no nearer.
bool stops_out_of_reach(std::span<const Place> waypoints, double apart_s, Turning turning);

// A path that has come to rest by `age_s` would move nothing, and one that soon rests beside or
// behind the robot hardly turns it. Gives how many times slower it must be to take a robot that is
// behind it to its end, or else 1. The robot has gone at `robot_m_s` since the capture, and is
// never sent further than is left of the path.
double spread(std::span<const Place> waypoints, double apart_s, double age_s, double robot_m_s);

}  // namespace leash::relay
