// The fleet that `leash demo` shows.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

inline constexpr int kEverydayRobots = 400;

// The everyday fleet, or as much of it as that many processors carry with ease.
inline int demo_robots(double processors) {
  constexpr double kRobotsPerProcessor = 25;
  return std::clamp(static_cast<int>(processors * kRobotsPerProcessor) / 10 * 10, 10,
                    kEverydayRobots);
}

// One server for every two robots. A relay is killed part-way, and comes back.
inline Result<Scenario> demo_scenario(int robots, Duration expiry, Duration duration) {
  constexpr Duration kWarmup = 5s;
  return parse_scenario(fmt::format(R"(warmup_s = {}
duration_s = {}
limits.expire_after_ms = {}
relays.count = {}
robots.count = {}
servers.count = {}
faults = [{{at_s = {:.1f}, for_s = {:.1f}, kind = "kill", target = "relays:steering:0"}}]
)",
                                    to_seconds(kWarmup), to_seconds(duration), expiry / 1ms,
                                    std::max(2, robots / 100), robots, (robots + 1) / 2,
                                    to_seconds(kWarmup + duration / 3), to_seconds(duration / 3)));
}

}  // namespace leash::lab
