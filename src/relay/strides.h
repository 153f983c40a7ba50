// Which frame should follow which, so that a turn's requests buy the most metres.
//
// A longer stride covers more ground for one request, but risks a gap between leases, and a gap
// costs speed that takes several leases to win back. So the best stride depends on how fast the
// robot is going, and on how much of the last lease is lost to the tick on which it must end. This
// solves that decision process for one kind of robot and server.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <map>
#include <memory>

#include "relay/cadence.h"

namespace leash::relay {

class Strides {
 public:
  struct Conditions {
    Duration frame_period;
    Duration joining_period;  // Strides near this one are tried.
    Duration lease;           // From a plan's being ready, on average, until its frame expires.
    Duration spread;          // The standard deviation of that.
    Ramps ramps;

    auto operator<=>(const Conditions&) const = default;
  };

  explicit Strides(const Conditions& conditions);

  // The time to the next frame that is worth a request. `lost` is from the end of the last lease
  // until its frame expires, and `speed` is the share of its top speed that the robot then has.
  [[nodiscard]] Duration next(Duration lost, double speed) const;
  // Over a turn that starts from rest.
  [[nodiscard]] Duration mean() const { return mean_; }

  static constexpr int kPhases = 12;
  static constexpr int kSpeeds = 11;
  template <typename T>
  using ByState = std::array<std::array<T, kSpeeds>, kPhases>;

 private:
  Duration frame_period_;
  ByState<int> frames_{};
  Duration mean_{};
};

// Solving takes a fraction of a millisecond, so robots in like conditions share a solution, and
// only a few are made at a time.
class StrideBook {
 public:
  // Allows a few more to be solved.
  void begin_round(double spread);
  // Null if the joining period should be used: leases are too long for gaps to be worth their
  // stops, or none join, or these conditions have yet to be solved.
  std::shared_ptr<const Strides> find(const Cadence& cadence, Duration latency);
  // The mean time between a robot's requests.
  Duration period(const Cadence& cadence, Duration latency);

 private:
  std::map<Strides::Conditions, std::shared_ptr<const Strides>> solved_;
  double spread_ = 0;
  int allowed_ = 0;
};

}  // namespace leash::relay
