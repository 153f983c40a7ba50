// Where the base has lately been, so that each image goes with the state at its capture.
#pragma once

#include <algorithm>
#include <array>
#include <boost/circular_buffer.hpp>
#include <optional>

#include "units/units.h"

namespace leash::ros {

// x, y, yaw, v, w.
using BaseState = std::array<float, 5>;

// Odometry says nothing of a moment that is further away than this.
inline constexpr Duration kOdometryReach = 200ms;

class Track {
 public:
  void add(Instant time, const BaseState& state) { points_.push_back({time, state}); }

  // From the nearest odometry, if any is in reach.
  [[nodiscard]] std::optional<BaseState> at(Instant time) const {
    const auto gap = [&](const Point& point) { return std::chrono::abs(point.time - time); };
    const auto nearest = std::ranges::min_element(points_.rbegin(), points_.rend(), {}, gap);
    if (nearest == points_.rend() || gap(*nearest) > kOdometryReach) return std::nullopt;
    return nearest->state;
  }

 private:
  struct Point {
    Instant time;
    BaseState state;
  };

  // The oldest frame that is of any use, at 1 kHz.
  boost::circular_buffer<Point> points_{512};
};

}  // namespace leash::ros
