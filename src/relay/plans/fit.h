// Holds the steps of a model's plan against one robot's limits.
#pragma once

#include <span>

#include "base/result.h"
#include "relay/plans/waypoints.h"
#include "units/units.h"
#include "wire/messages.pb.h"

namespace leash::relay {

class Fit {
 public:
  Fit(const wire::ModelOutput& output, const wire::Profile& robot);

  // How many times slower the plan must run for each step that a lease can reach to be within the
  // limits. At least 1. An error names the step, its value and the limit.
  [[nodiscard]] Result<double> slowing(std::span<const Steering> steps, Duration each) const;
  // Likewise for steps that the relay chose itself, to follow waypoints, and so are never refused.
  [[nodiscard]] double slowing_of_own(std::span<const Steering> steps, Duration each) const;
  // An error, which lacks its subject, if the turn is too tight for a steered base.
  [[nodiscard]] Result<> can_turn(Steering step) const;
  // The step on its own curve, no faster than the limits.
  [[nodiscard]] Velocity within_limits(Steering step) const;
  [[nodiscard]] Turning turning() const { return turning_; }

 private:
  [[nodiscard]] bool is_reached(std::size_t nth, Duration each, double times) const;
  [[nodiscard]] double times_the_limit(Steering step) const;
  [[nodiscard]] tl::unexpected<Error> too_fast(std::size_t nth, Steering step, double most) const;

  double max_m_s_;
  Turning turning_;
  Duration lease_;
  double tolerance_;
};

}  // namespace leash::relay
