// The kind of motor base that a group of robots has.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "units/units.h"

namespace leash::lab {

struct BaseSpec {
  enum class Kind : std::uint8_t {
    kDeadlines,
    kTimeout,  // It counts `timeout` from each command's arrival.
    kStamped,  // It counts that from the command's stamp, and looks only every kLooksEvery.
    kKeeper,
  };
  // As a scenario spells them, in that order.
  static constexpr std::array<std::string_view, 4> kNames{"deadlines", "timeout", "stamped",
                                                          "keeper"};
  static constexpr Duration kLooksEvery = 10ms;

  Kind kind = Kind::kDeadlines;
  Duration timeout{};
  bool has_limiter = false;    // At each look, a stamped base changes a speed within its rates.
  Duration link{};             // Each way, to a keeper.
  std::int32_t drift_ppm = 0;  // The most that a keeper's clock, and its board's, may drift.

  [[nodiscard]] std::string_view name() const { return kNames.at(static_cast<std::size_t>(kind)); }
  [[nodiscard]] bool ramps() const { return has_limiter || kind == Kind::kKeeper; }
  [[nodiscard]] bool takes_commands_later() const {
    return kind == Kind::kStamped || kind == Kind::kKeeper;
  }
};

}  // namespace leash::lab
