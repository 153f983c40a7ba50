// The kind of motor base that a group of robots has.
#pragma once

#include <cstdint>

#include "guard/units.h"

namespace leash::lab {

struct BaseSpec {
  enum class Kind : std::uint8_t {
    kDeadlines,
    kTimeout,  // It counts `timeout` from each command's arrival.
    kStamped,  // It counts that from the command's stamp, and looks only every kLooksEvery.
    kKeeper,
  };
  static constexpr Duration kLooksEvery = 10ms;

  Kind kind = Kind::kDeadlines;
  Duration timeout{};
  Duration link{};             // Each way, to a keeper.
  std::int32_t drift_ppm = 0;  // The most that a keeper's clock, and its board's, may drift.

  [[nodiscard]] bool takes_commands_later() const {
    return kind == Kind::kStamped || kind == Kind::kKeeper;
  }
};

}  // namespace leash::lab
