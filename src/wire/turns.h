// When a step of a plan is too tight for a steered base.
#pragma once

#include <algorithm>
#include <cmath>

namespace leash::wire {

// Whether `radius_m` would cut the step's turn rate by more than `share` of it.
inline bool is_too_tight(double m_s, double rad_s, double radius_m, double share) {
  // The noise on a turn rate does not shrink with the rate, so a slower turn is judged as this one.
  constexpr double kSlowTurnRadS = 0.4;
  const double turn = std::abs(rad_s);
  return !((turn - share * std::max(turn, kSlowTurnRadS)) * radius_m <= std::abs(m_s));
}

}  // namespace leash::wire
