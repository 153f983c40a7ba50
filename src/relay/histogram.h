// Counts of times in fixed buckets, for operators.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "units/units.h"

namespace leash::relay {

struct Histogram {
  // Upper bounds. One more bucket holds what is longer.
  static constexpr auto kBounds = std::to_array<Duration>(
      {25ms, 50ms, 100ms, 150ms, 200ms, 250ms, 300ms, 350ms, 400ms, 450ms, 500ms, 750ms, 1s, 2s});

  void add(Duration time) {
    ++counts[std::ranges::lower_bound(kBounds, time) - kBounds.begin()];
    sum += time;
  }

  std::array<std::uint64_t, kBounds.size() + 1> counts{};
  Duration sum{};
};

}  // namespace leash::relay
