// A plan as a relay sent it. Nothing in it is believed until the Gate has admitted it.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "guard/units.h"

namespace leash::guard {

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
};

}  // namespace leash::guard
