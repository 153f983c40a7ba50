// The fleets that `leash demo` shows.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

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

struct DemoCase {
  std::string_view folder;
  std::string_view shows;
  Duration expiry;
  int robots_per_server;
  std::string_view model;  // Keys of a scenario's servers.
};

inline constexpr std::array<DemoCase, 3> kDemoCases{{
    {"fast-model", "A 72 ms model that batches drives the whole fleet smoothly.", 500ms, 8,
     "median_ms = 72\ntail_from_ms = 93\ncancel_step_ms = 0\nbatch = 16\nbatch_cost = 0.13\n"
     "pod = 10"},
    {"expiry-500", "A 350 ms model leaves plans little time, so robots creep in turns.", 500ms, 2,
     ""},
    {"expiry-1500", "That model keeps all robots driving, if plans may be 1.5 s old.", 1500ms, 2,
     ""},
}};

// A relay is killed part-way, and comes back.
inline Result<Scenario> demo_scenario(const DemoCase& shown, int robots, Duration duration) {
  constexpr Duration kWarmup = 5s;
  return parse_scenario(fmt::format(
      R"(warmup_s = {}
duration_s = {}
limits.expire_after_ms = {}
relays.count = {}
robots.count = {}
faults = [{{at_s = {:.1f}, for_s = {:.1f}, kind = "kill", target = "relays:steering:0"}}]
[servers]
count = {}
{}
)",
      to_seconds(kWarmup), to_seconds(duration), shown.expiry / 1ms, std::max(2, robots / 100),
      robots, to_seconds(kWarmup + duration / 3), to_seconds(duration / 3),
      (robots + shown.robots_per_server - 1) / shown.robots_per_server, shown.model));
}

}  // namespace leash::lab
