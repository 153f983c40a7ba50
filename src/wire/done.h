// Whether a plan's named values say that its task is done.
#pragma once

#include <algorithm>

namespace leash::wire {

// Models give it as a flag or as a probability.
bool says_done(const auto& values) {
  return std::ranges::any_of(
      values, [](const auto& named) { return named.name() == "done" && named.value() >= 0.5; });
}

}  // namespace leash::wire
