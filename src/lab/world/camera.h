// A robot's camera: when it fires, and what it shows.
#pragma once

#include <array>
#include <cstddef>
#include <string>

#include "lab/scenario/scenario.h"
#include "lab/world/motion.h"

namespace leash::lab {

// Runs on the robot's clock from a random phase or, in an in_step group, on the run's clock.
class Shutter {
 public:
  Shutter(const Scenario& scenario, NodeIndex robot);

  // The first capture later than `time`. Both are on the run's clock. The robot has the frame
  // RobotGroup::camera_delay after that, and numbers its frames from 1 in each boot.
  [[nodiscard]] Duration next_capture(Duration time) const;

 private:
  SkewedClock clock_;
  double period_us_;
  double phase_ = 0;  // In periods.
};

// An observation's state: x, y, yaw, v, w.
using StateVector = std::array<float, 5>;
StateVector state_of(const Motion& motion);

inline std::string view_name(int index) { return "view-" + std::to_string(index + 1); }

struct Exposure {
  Duration at;
  StateVector state;
};

// A 224x224 JPEG, padded to size with comments. The first holds the state and frame number.
class Picture {
 public:
  // At least 512. It is grey, unless it is `detailed` and has room for that. It then takes as long
  // to decode as a camera's picture of that size.
  explicit Picture(std::size_t bytes, bool detailed = false);

  // Valid until the next call.
  const std::string& take(FrameNumber frame, const StateVector& state);

 private:
  std::string jpeg_;
};

}  // namespace leash::lab
