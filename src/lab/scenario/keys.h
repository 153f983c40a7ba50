// What the readers of a scenario's tables share. Private to this folder.
#pragma once

#include "config/document.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

inline constexpr config::Range kRunSeconds{0, 86'400};
inline constexpr config::Range kDelayMs{0, 60'000};
inline constexpr config::Range kShare{0, 1};

inline double read_drift_ppm(config::Table& table) {
  return table.number("clock_drift_ppm", 100, {0, 10'000});
}

// Each fills its part of `scenario`. Faults name groups, so those come first.
void read_pin(config::Table& table, std::string& version, std::string& fallback);
void read_base(config::Table& table, RobotGroup& group);  // After the group's limits.
void read_groups(config::Table root, Scenario& scenario);
void read_faults(config::Table root, Runner runner, Scenario& scenario);

}  // namespace leash::lab
