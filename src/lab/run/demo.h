// The fleet that `leash demo` shows.
#pragma once

#include "base/result.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

inline constexpr int kEverydayRobots = 400;

// The everyday fleet, or as much of it as that many processors carry with ease.
int demo_robots(double processors);

// One server for every two robots. A relay is killed part-way, and comes back.
Result<Scenario> demo_scenario(int robots, Duration expiry, Duration duration);

}  // namespace leash::lab
