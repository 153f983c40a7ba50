// The shipped robot, relay and server logic in seeded virtual time. See docs/scenarios.md.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "lab/scenario/scenario.h"

namespace leash::sim {

// Leaves a sealed folder for the audit. One scenario gives one folder, byte for byte.
Result<> simulate(const lab::Scenario& scenario, const std::filesystem::path& dir);

}  // namespace leash::sim
