// What the motors have been told, summed for heartbeats.
#pragma once

#include <complex>
#include <cstdint>
#include <optional>

#include "guard/guard.h"

namespace leash::robot {

// Distances are commanded ones, forward or back. Counts run from the boot.
//
// The robot does not know where its instruction leads, so it takes its present heading for the way
// there. Its advance is the distance made good along that heading, taken a metre at a time.
struct Tally {
  std::uint64_t driven_um = 0;
  std::uint64_t advanced_um = 0;      // Under this instruction.
  Instant waiting_since;              // The instruction's start, or the last whole metre under it.
  std::optional<Instant> held_since;  // While it is held, its wait does not grow.
  std::complex<double> since_metre_m{};  // Ahead and to the left, as the robot now faces.
  std::uint64_t ticks = 0;
  std::uint64_t wanting_ticks = 0;
  std::uint64_t fresh_ticks = 0;
  std::uint64_t missed_ticks = 0;
  std::uint64_t plans = 0;
  FrameNumber last_plan{};

  void begin_instruction(Instant now) {
    advanced_um = 0;
    waiting_since = now;
    since_metre_m = {};
  }

  void add(Instant tick_start, const guard::Report& report, bool wanting);
};

}  // namespace leash::robot
