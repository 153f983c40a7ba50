// The shipped robot, relay and server logic in seeded virtual time. See docs/scenarios.md.
#pragma once

#include <cstddef>
#include <filesystem>

#include "base/result.h"
#include "lab/scenario/scenario.h"

namespace leash::sim {

// Leaves a sealed folder for the audit. One scenario gives one folder, byte for byte, however
// many `threads` it may use. Only a fleet of thousands uses more than one.
Result<> simulate(const lab::Scenario& scenario, const std::filesystem::path& dir,
                  std::size_t threads = 1);

}  // namespace leash::sim
