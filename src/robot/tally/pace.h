// How much of the speed that its plans ask for a robot keeps through the gaps between them.
#pragma once

#include <algorithm>
#include <utility>

namespace leash::robot {

// Speeds are those commanded, as shares of the robot's top speed, so no ramp or brake is assumed.
// A gap costs speed until the robot stops speeding up, which shows that it has caught up with its
// plan. Plans are taken to ask for that speed until the robot passes it, and then for the top.
class Pace {
 public:
  // Each takes one tick.
  void drive(double speed) {
    if (speed <= std::exchange(speed_, speed)) {
      asked_ = speed;
      lags_ = false;
    } else if (speed > asked_) {
      asked_ = 1;
    }
  }
  void miss(double speed) {
    speed_ = speed;
    lags_ = true;
  }
  // Nothing is owed for this tick, or for the ramp that follows it.
  void excuse(double speed) {
    speed_ = speed;
    lags_ = false;
  }

  // Of the last tick, from 0 to 1.
  [[nodiscard]] double kept() const {
    if (!lags_) return 1;
    return asked_ > 0 ? std::min(speed_ / asked_, 1.0) : 0;
  }

 private:
  double speed_ = 0;
  double asked_ = 1;
  bool lags_ = false;
};

}  // namespace leash::robot
