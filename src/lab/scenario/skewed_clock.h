// A node's own clock, against the run's.
#pragma once

#include <cstdint>

#include "units/units.h"

namespace leash::lab {

struct SkewedClock {
  // What a perfect clock reads at the start of the run. It keeps every reading positive.
  static constexpr Instant kStart{24h};

  Duration offset{};
  std::int64_t drift_ppb = 0;

  // Never falls as `run_time` rises.
  [[nodiscard]] constexpr Instant read(Duration run_time) const {
    return kStart + offset + run_time + run_time * drift_ppb / 1'000'000'000;
  }

  // The first run time at which the clock reads `reading` or later. Not for kNever.
  [[nodiscard]] constexpr Duration reaches(Instant reading) const {
    const Duration counted = reading - kStart - offset;
    Duration time = counted - counted * drift_ppb / (1'000'000'000 + drift_ppb) - 2us;
    while (read(time) < reading) ++time;
    return time;
  }
};

}  // namespace leash::lab
