// What a motor base does with a command when no other follows.
#pragma once

#include <cstdint>

#include "guard/units.h"

namespace leash::guard {

struct BaseContract {
  enum class Kind : std::uint8_t {
    kDeadlines,  // It discards a command after `accept_by`, and brakes from `valid_until`.
    kTimeout,    // It takes a command whenever that comes, and keeps to it for `timeout`.
  };

  Kind kind = Kind::kDeadlines;
  // Every lease ends this much earlier. A base that obeys deadlines may state one too.
  Duration timeout = 0ms;

  [[nodiscard]] constexpr bool only_times_out() const { return kind == Kind::kTimeout; }

  // The latest that it begins to brake, after a command that had reached it by `arrived`.
  [[nodiscard]] constexpr Instant lapses_by(Instant arrived, Instant valid_until) const {
    return timeout > 0ms ? arrived + timeout : valid_until;
  }
};

constexpr BaseContract timing_out(Duration timeout) {
  return {BaseContract::Kind::kTimeout, timeout};
}

}  // namespace leash::guard
