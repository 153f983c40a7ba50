// How a robot that wants to go at top speed gains it on a lease, and loses it in a gap.
#pragma once

#include <algorithm>
#include <compare>

#include "base/time.h"

namespace leash::relay {

struct Ramps {
  Duration to_top;
  Duration to_rest;

  struct Run {
    double speed;       // As a share of the top speed.
    double distance_s;  // In seconds at the top speed.
  };

  // From `speed`, through a gap and then a lease.
  [[nodiscard]] Run run(double speed, Duration gap, Duration lease) const {
    const double braking_s = std::min(to_seconds(gap), speed * to_seconds(to_rest));
    const double low = std::max(0.0, speed - braking_s / to_seconds(to_rest));
    const double rising_s = std::min(to_seconds(lease), (1 - low) * to_seconds(to_top));
    const double high = std::min(1.0, low + rising_s / to_seconds(to_top));
    return {high, braking_s * (speed + low) / 2 + rising_s * (low + high) / 2 +
                      (to_seconds(lease) - rising_s)};
  }

  auto operator<=>(const Ramps&) const = default;
};

}  // namespace leash::relay
