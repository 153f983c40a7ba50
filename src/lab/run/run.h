// Runs a scenario in real time, with a process for each node.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "lab/run/cast.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

struct RunOptions {
  std::filesystem::path dir;
  Cast cast;
};

struct RunOutcome {
  std::vector<std::string> crashes;  // A sentence for each node that ended by itself.
};

// Leaves a sealed folder, ready for report::conclude. The caller must have one thread. SIGINT,
// SIGTERM and SIGHUP end every process of the run, and then take their usual course.
Result<RunOutcome> run_scenario(const Scenario& scenario, const RunOptions& options);

}  // namespace leash::lab
