// Is the fleet well, and if not, why not? docs/operating.md lists the rules.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "ops/fleet/overview.h"

namespace leash::ops {

enum class Level : std::uint8_t { kWell, kShort, kUnknown, kWarning, kFault };
inline constexpr auto kLevels =
    std::to_array<std::string_view>({"well", "short", "unknown", "warning", "fault"});

inline std::string_view name_of(Level level) { return kLevels[static_cast<std::size_t>(level)]; }

struct Finding {
  Level level = Level::kWell;
  std::string_view cause;  // A word for programs.
  std::string words;
  bool of_shared_pools = false;  // A loss that the whole region has.
};

// Whether the robot would be driving but for its trouble. One that was parked may have been
// switched off.
bool is_kept_from_work(const Trouble* one);
Level level_of_losses(const std::map<std::string, PoolSums>& pools);

// Worst first, and among equals a cause before its effects. The first is the verdict, so there
// always is one.
std::vector<Finding> judge(const Overview& fleet);

}  // namespace leash::ops
