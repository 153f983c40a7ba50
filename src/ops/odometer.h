// Turns robots' counts, each from its own boot, into totals that never fall.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <unordered_map>

#include "guard/refusal.h"
#include "ops/state.pb.h"

namespace leash::ops {

struct Totals {
  std::uint64_t driven_mm = 0;
  std::uint64_t wanting_ticks = 0;
  std::uint64_t fresh_ticks = 0;
  std::array<std::uint64_t, guard::kRefusalCount> refusals{};
};

// A boot adds only what it counts after it is first seen: the rest was another relay's to count.
class Odometer {
 public:
  // Also sets the robot's `creep_plan_ms`.
  void see(RobotState& robot);
  // Forgets the robots that were not seen since the last call.
  void end_round();

  [[nodiscard]] const Totals& total() const { return total_; }

 private:
  struct Reading {
    std::uint64_t boot = 0;
    Totals counts;
    bool seen = false;
    struct {
      std::uint64_t plans = 0;
      std::uint64_t fresh_ticks = 0;
      std::uint32_t least_period_ms = 0;  // Since. A camera's hiccup is no slow camera.
    } then;                               // When its plans were last measured.
    std::uint32_t creep_plan_ms = 0;
  };

  static void measure_plans(const wire::Telemetry& now, Reading& reading);

  Totals total_;
  std::unordered_map<std::string, Reading> readings_;
};

}  // namespace leash::ops
