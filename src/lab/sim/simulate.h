// The shipped robot, relay and server logic in seeded virtual time. See docs/scenarios.md.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <memory>

#include "base/result.h"
#include "lab/scenario/scenario.h"

namespace leash::sim {

class Machine;
struct Shard;
// Puts other software on a node, for a comparison with Leash's.
using MakeMachine = std::function<std::unique_ptr<Machine>(Shard&, lab::NodeIndex)>;

// Leaves a sealed folder for the audit. One scenario gives one folder, byte for byte, however
// many `threads` it may use. Only a fleet of thousands uses more than one.
Result<> simulate(const lab::Scenario& scenario, const std::filesystem::path& dir,
                  std::size_t threads = 1, const MakeMachine& make = {});

}  // namespace leash::sim
