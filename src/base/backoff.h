// A wait that doubles with each failure, up to a limit.
#pragma once

#include <algorithm>

#include "units/units.h"

namespace leash {

class Backoff {
 public:
  constexpr Backoff(Duration first, Duration longest) : first_(first), longest_(longest) {}

  // Gives the new wait.
  constexpr Duration lengthen() { return wait_ = std::clamp(2 * wait_, first_, longest_); }
  constexpr void shorten() { wait_ = wait_ > first_ ? std::max(wait_ / 2, first_) : 0s; }
  constexpr void set_longest() { wait_ = longest_; }
  constexpr void clear() { wait_ = 0s; }

  // Zero while it is clear, as it is at first.
  [[nodiscard]] constexpr Duration wait() const { return wait_; }
  [[nodiscard]] constexpr bool is_clear() const { return wait_ == 0s; }
  [[nodiscard]] constexpr bool is_longest() const { return wait_ == longest_; }

 private:
  Duration first_;
  Duration longest_;
  Duration wait_{};
};

}  // namespace leash
