// Runs a scenario in real time, with a process for each node.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "lab/run/cast.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

// This machine's part in a run on several. See docs/running.md.
struct MachineShare {
  std::vector<std::string> machines;  // Empty: the whole run is here, on loopback.
  std::vector<std::string> rules;
  std::size_t me = 0;
  std::filesystem::path keyring;
  std::filesystem::path memory;  // If given, the machine can rejoin after it was all killed.
  bool rejoin = false;
};

struct RunOptions {
  std::filesystem::path dir;
  std::filesystem::path disks;  // If given, the robots' logs are here until the run ends.
  MachineShare share;
  Cast cast;
  std::size_t lone_robots = SIZE_MAX;  // Of this machine. The others share processes.
};

struct RunOutcome {
  std::vector<std::string> crashes;  // A sentence for each node that ended by itself.
};

// Leaves a sealed folder, ready for report::conclude. The caller must have one thread. SIGINT,
// SIGTERM and SIGHUP end every process of the run, and then take their usual course.
Result<RunOutcome> run_scenario(const Scenario& scenario, const RunOptions& options);
// Its middle part: leads this machine's processes, of which none is left when it returns.
Result<RunOutcome> conduct(const Site& site, const Cast& cast);

}  // namespace leash::lab
