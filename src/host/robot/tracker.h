// Gathers where the robot was, and what its wheels did, for the log.
#pragma once

#include <array>
#include <mutex>
#include <span>
#include <vector>

#include "host/robot/motors/odometry_gate.h"
#include "robot/pilot/pilot.h"

namespace leash::host {

// Of each kind it keeps about ten points a second while the robot moves, and one in 5 s at rest.
class Tracker {
 public:
  // Any thread may make these two calls. A state that is too short to hold a pose is ignored.
  void add_pose(Instant now, Instant measured, std::span<const float> state);
  void add_odometry(Instant now, Instant measured, double linear_m_s, double angular_rad_s);

  // Notes the points in the log once the oldest has waited half a second, or `at_once`.
  void hand_over(Instant now, robot::Pilot& pilot, bool at_once);

 private:
  using Values = std::array<float, 3>;
  struct Point {
    Instant measured = Instant::min();
    Values values{};
  };
  struct Series {
    Values noise;  // A smaller change is no movement.
    Point last;
    std::vector<Point> waiting;
  };

  void add(Instant now, Series& series, Point point, bool moves);  // Under `mutex_`.

  std::mutex mutex_;
  OdometryGate gate_;
  Series poses_{{0.01F, 0.01F, 0.01F}, {}, {}};
  Series speeds_{{0.02F, 0.05F, 0}, {}, {}};
  Instant due_ = kNever;
  bool moved_ = false;
};

}  // namespace leash::host
