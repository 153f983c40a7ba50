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

// A robot adds only what it counts after it is first seen under an epoch: the rest was another
// relay's to count.
class Odometer {
 public:
  // Also sets each robot's `creep_plan_ms` and `creep_cause`. Forgets those that the relay no
  // longer lists.
  void see(RelayState& relay);

  [[nodiscard]] const Totals& total() const { return total_; }

 private:
  // From when its relay says again that plans come too late, until they have joined.
  struct Lateness {
    std::uint64_t until_tick = 0;
    std::uint64_t short_pool_from_tick = 0;
    std::uint64_t plans = 0;  // When its relay last said so.
    bool relapsed = false;
    std::uint64_t fresh_ticks = 0;  // Both at the last look that counted.
    std::uint64_t wanting_ticks = 0;

    bool lasts(const RobotState& robot, bool takes_turns);
  };

  struct Boot {
    std::uint64_t id = 0;
    std::uint32_t epoch = 0;
    Totals counts;
    struct {
      std::uint64_t plans = 0;
      std::uint64_t fresh_ticks = 0;
      std::uint64_t wanting_ticks = 0;
      std::uint64_t driven_mm = 0;
      std::uint32_t least_period_ms = 0;  // Since. A camera's hiccup is no slow camera.
      float best_pace = 0;                // Since.
      int looks = 0;                      // Since.
      int short_looks = 0;                // Those at which robots took turns.
    } then;                               // When its plans were last measured.
    bool hindered = false;                // Since, by a halt.
    wire::Cause cause = wire::NO_CAUSE;   // The last that its relay gave since.
    std::uint64_t new_tasks = 0;          // Since.
    std::string instruction;
    bool has_gaps = false;  // It creeps, though the forecast is good.
    int times_slow = 0;     // Of the last measurements.
    std::uint32_t creep_plan_ms = 0;
    wire::Cause creep_cause = wire::NO_CAUSE;
    Lateness lateness;
  };

  static void measure_plans(const RobotState& robot, Boot& boot);

  Totals total_;
  std::unordered_map<std::string, Boot> boots_;
};

}  // namespace leash::ops
