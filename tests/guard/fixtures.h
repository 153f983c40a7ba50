// What the guard's tests share.
#pragma once

#include <cstddef>
#include <cstdint>
#include <ostream>
#include <vector>

#include "guard/plan.h"
#include "guard/refusal.h"
#include "guard/ticks.h"

namespace leash {

inline std::ostream& operator<<(std::ostream& out, Velocity velocity) {
  return out << '{' << velocity.linear_um_s << ", " << velocity.angular_urad_s << '}';
}

namespace guard {

inline std::ostream& operator<<(std::ostream& out, Refusal refusal) { return out << name(refusal); }

inline constexpr TickGrid kGrid{Instant(1000s)};
inline constexpr Velocity kFlatOut{1'000'000, 1'500'000};
inline constexpr BootId kBoot{77};

// Owns what a Plan only views.
struct Steps {
  std::vector<std::int32_t> linear;
  std::vector<std::int32_t> angular;

  explicit Steps(Velocity each, std::size_t count = 20)
      : linear(count, each.linear_um_s), angular(count, each.angular_urad_s) {}

  [[nodiscard]] Plan plan(std::uint64_t frame) const {
    return {.robot = "picker",
            .boot = kBoot,
            .epoch = Epoch{1},
            .instruction = InstructionId{1},
            .frame = FrameNumber{frame},
            .checksum = static_cast<std::uint32_t>(1000 + frame),
            .model_version = "v1",
            .step = 100ms,
            .linear_um_s = linear,
            .angular_urad_s = angular};
  }
};

}  // namespace guard
}  // namespace leash
