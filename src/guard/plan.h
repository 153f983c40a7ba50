// A plan as a relay sent it. Nothing in it is believed until the Gate has admitted it.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "units/units.h"

namespace leash::guard {

// Whose plans these are. A model has neither part.
struct Driver {
  std::string_view person;
  std::uint64_t takeover = 0;  // The id of the order that gave that person the robot.

  friend bool operator==(const Driver&, const Driver&) = default;
};

// A view: the caller keeps the message alive.
struct Plan {
  std::string_view robot;
  BootId boot{};
  Epoch epoch{};
  InstructionId instruction{};
  FrameNumber frame{};
  std::uint32_t checksum = 0;
  std::string_view model_version;
  Duration step{};  // Step i is the velocity wanted from capture + i * step.
  std::span<const std::int32_t> linear_um_s;
  std::span<const std::int32_t> angular_urad_s;
  Driver driver;
};

// Whether a plan made under `earlier` may drive under `current`, which is chained to that many.
constexpr bool still_counts(InstructionId earlier, InstructionId current, std::uint32_t chained) {
  return static_cast<std::uint32_t>(current) - static_cast<std::uint32_t>(earlier) <= chained;
}

}  // namespace leash::guard
