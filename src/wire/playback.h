// Plays a robot's committed steps forward, as its guard drives them under the limits that it
// states.
#pragma once

#include <array>
#include <complex>

#include "base/time.h"
#include "wire/messages.pb.h"

namespace leash::wire {

class Playback {
 public:
  // `running` has a turn rate for each speed, and its limits.
  explicit Playback(const Running& running)
      : running_(running), step_(running.step_us()), passed_(running.passed_us()) {}

  [[nodiscard]] bool over() const { return passed_ >= running_.linear_um_s_size() * step_; }
  // Since the first step began, at the plan's own pace.
  [[nodiscard]] Duration passed() const { return passed_; }
  [[nodiscard]] std::complex<double> place() const { return place_; }

  // Gives the mean speed and turn rate of as much of that time as the plan covers, or else zeros.
  std::array<double, 2> advance(Duration time);

 private:
  const Running& running_;
  Duration step_;
  Duration passed_;
  std::complex<double> place_;
  double heading_ = 0;
};

}  // namespace leash::wire
