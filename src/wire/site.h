// One site of a region, as the operator's keys describe it. No relay can change any of this.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

namespace leash::wire {

inline constexpr std::size_t kMaxSites = 1000;
inline constexpr double kLeastPlannedSlots = 0.1;
inline constexpr int kMostSiteSlots = 1'000'000;

// Its slots are those of shared servers. Its own servers come on top.
struct Site {
  std::string name;
  std::vector<std::string> relays;  // Addresses to start from.
  double planned_slots = 1;         // Wanting more than this wins it no more of a short pool.
  int reserved_slots = 0;           // It gets these whenever it wants them.
  int max_slots = kMostSiteSlots;

  bool operator==(const Site&) const = default;
};

}  // namespace leash::wire
