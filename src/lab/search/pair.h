// A random fleet, and the same fleet with one change that should cost it little or nothing.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "lab/search/property.h"

namespace leash::search {

// Groups that only the variant has.
inline constexpr std::string_view kLateRobots = "late";
inline constexpr std::string_view kUselessServers = "useless";
// A group of robots that is in all else like kUsualRobots.
inline constexpr std::string_view kPinnedRobots = "pinned";
inline constexpr std::string_view kUsualRobots = "pickers";

// Two scenario files, with no seed.
struct Pair {
  Property property = Property::kLateRobots;
  std::string reference;  // Empty for kPinnedRobots, which compares two groups of the variant.
  std::string variant;
  std::string change;  // In words.
};

// For any property but kRecovery.
Pair draw_pair(Property property, std::uint64_t seed);

}  // namespace leash::search
