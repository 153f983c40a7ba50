// What a motor base does with a command when no other follows.
#pragma once

#include <cstdint>

#include "units/units.h"

namespace leash::guard {

struct BaseContract {
  enum class Kind : std::uint8_t {
    kDeadlines,  // It discards a command after `accept_by`, and brakes from `valid_until`.
    kTimeout,    // It takes a command whenever that comes, and keeps to it for `timeout`.
    kStamped,    // It takes a command until `valid_until`, and brakes from then.
    kKeeper,     // It obeys both deadlines, and moves toward each command within the limits.
  };

  Kind kind = Kind::kDeadlines;
  // Every lease ends this much earlier. A base that obeys deadlines may state one too.
  Duration timeout = 0ms;
  // It may act this much later, on a command or a deadline. Every lease ends that much earlier too.
  Duration lag = 0ms;

  [[nodiscard]] constexpr bool only_times_out() const { return kind == Kind::kTimeout; }
  [[nodiscard]] constexpr bool reads_stamps() const { return kind == Kind::kStamped; }
  [[nodiscard]] constexpr bool is_keeper() const { return kind == Kind::kKeeper; }

  // The latest that it begins to brake, after a command that had reached it by `arrived`.
  [[nodiscard]] constexpr Instant lapses_by(Instant arrived, Instant valid_until) const {
    return timeout > 0ms ? arrived + timeout : valid_until + lag;
  }
};

constexpr BaseContract timing_out(Duration timeout) {
  return {BaseContract::Kind::kTimeout, timeout};
}

}  // namespace leash::guard
