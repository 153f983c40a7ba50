// Why a plan drove nothing.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace leash::guard {

// The numbers are stored in logs and sent in telemetry: add at the end, and never reuse one.
enum class Refusal : std::uint8_t {
  kOtherRobot,
  kOtherBoot,
  kOtherEpoch,
  kOtherLink,
  kOtherInstruction,
  kOtherModelVersion,
  kUnknownFrame,
  kWrongChecksum,
  kTooOld,
  kNotNewer,
  kMalformed,
  kOutsideEnvelope,
  kLocalStop,
  kSuperseded,  // A newer plan came before this one could start.
  kMissedTick,  // The schedule was not durable in time, or its tick ran late or not at all.
  kOtherSpeed,  // The robot was not at the speed that the schedule was computed from.
  kLogFailed,
  kShuttingDown,
  kSpeedLimit,   // The schedule was made under a higher one, or it is zero.
  kHeld,         // As kLocalStop, for a hold in traffic,
  kHalted,       // and for a fault of the base or of a source of stops.
  kOtherDriver,  // A person has the robot and it is not theirs, or it is a person's and none has.
};

inline constexpr auto kRefusalNames = std::to_array<std::string_view>({
    "other_robot",
    "other_boot",
    "other_epoch",
    "other_link",
    "other_instruction",
    "other_model_version",
    "unknown_frame",
    "wrong_checksum",
    "too_old",
    "not_newer",
    "malformed",
    "outside_envelope",
    "local_stop",
    "superseded",
    "missed_tick",
    "other_speed",
    "log_failed",
    "shutting_down",
    "speed_limit",
    "held",
    "halted",
    "other_driver",
});
inline constexpr std::size_t kRefusalCount = kRefusalNames.size();
static_assert(kRefusalCount == static_cast<std::size_t>(Refusal::kOtherDriver) + 1);

constexpr std::string_view name(Refusal refusal) {
  return kRefusalNames[static_cast<std::size_t>(refusal)];
}

}  // namespace leash::guard
