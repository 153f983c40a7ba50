// Lines two plans up in time, whatever the length of their steps.
#pragma once

#include <algorithm>

#include "units/units.h"

namespace leash {

// Calls visit(i, j, overlap), in order, wherever step i of one plan and step j of the other share
// some of the time before `until`. Both steps must be longer than zero.
void line_up(Duration step, Duration other_step, Duration until, const auto& visit) {
  for (Duration from{}; from < until;) {
    const auto i = static_cast<int>(from / step);
    const auto j = static_cast<int>(from / other_step);
    const Duration to = std::min({(i + 1) * step, (j + 1) * other_step, until});
    visit(i, j, to - from);
    from = to;
  }
}

}  // namespace leash
