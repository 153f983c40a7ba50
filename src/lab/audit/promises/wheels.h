// Judges the wheels of a base that ramps them by itself, so that its commands do not show them.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "guard/limits.h"
#include "lab/audit/promises/verdict.h"
#include "lab/records/records.h"

namespace leash::audit {

// All times are the physics'.
class WheelJudge {
 public:
  WheelJudge(std::string robot, const guard::Limits& limits, Verdict& verdict)
      : robot_(std::move(robot)), limits_(limits), verdict_(verdict) {}

  // `expires` is when the lease of a kPlan row does.
  void see(const records::Motor& row, Duration tick_start, Duration expires);
  void note_renewal(const records::Motor& row, Duration valid_until);

 private:
  struct Stop {
    Velocity from;  // Magnitudes.
    Duration begins{};
    // A stall holds a step of the brake back, and may shorten the next.
    Duration held_back{};
  };

  void follow_stop(const records::Motor& row, Duration tick_start, Duration expires);
  void check_rates(const records::Motor& row);
  void check_brake(const records::Motor& row, const Stop& stop);

  std::string robot_;
  guard::Limits limits_;
  Verdict& verdict_;
  records::Motor last_;
  std::optional<Stop> stop_;
};

}  // namespace leash::audit
