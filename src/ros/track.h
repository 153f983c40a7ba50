// Where the base has lately been, so that each image goes with the state at its capture.
#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <optional>

#include "guard/units.h"

namespace leash::ros {

// x, y, yaw, v, w.
using State = std::array<float, 5>;

// Odometry says nothing of a moment that is further away than this.
inline constexpr Duration kOdometryReach = 200ms;

class Track {
 public:
  void add(Instant time, const State& state) { points_.push_back({time, state}); }

  // From the nearest odometry, if any is in reach.
  [[nodiscard]] std::optional<State> at(Instant time) const {
    std::optional<State> state;
    Duration nearest = kOdometryReach;
    for (const Point& point : points_) {
      const Duration gap = std::chrono::abs(point.time - time);
      if (gap > nearest) continue;
      nearest = gap;
      state = point.state;
    }
    return state;
  }

 private:
  struct Point {
    Instant time;
    State state;
  };

  // The oldest frame that is of any use, at 1 kHz.
  boost::circular_buffer<Point> points_{512};
};

}  // namespace leash::ros
