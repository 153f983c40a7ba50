// Draws a group's motor base.
#pragma once

#include <algorithm>

#include "lab/search/drawing.h"

namespace leash::search {

struct DrawnBase {
  int timeout_ms = 0;   // For the group's limits.
  double costs_ms = 0;  // Of each lease.
};

// `ramp_ms` is the longest that the group's limits need to stop.
inline DrawnBase draw_base(Dice& dice, Table& robots, double ramp_ms) {
  const std::string_view kind =
      robots.set("base", dice.one_of({"deadlines", "timeout", "stamped", "keeper"}));
  if (kind == "deadlines") return {};
  if (kind == "keeper")
    return {0, 2 * robots.set("base_link_ms", dice.one_of({0.0, 1.0, 1.0, 3.0}))};
  if (kind == "stamped") robots.set("base_limiter", true);
  const int timeout_ms =
      std::min(dice.one_of({40, 50, 50, 75, 120}), static_cast<int>(300 - ramp_ms));
  return {timeout_ms, timeout_ms + (kind == "stamped" ? 10.0 : 0.0)};
}

}  // namespace leash::search
