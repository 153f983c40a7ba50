// Looks for a fleet and faults under which a promise breaks, or the fleet stays down.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "base/result.h"
#include "lab/search/trial.h"

namespace leash::search {

struct Verdict {
  std::string failure;  // Empty if all is well. Up to its first colon, it names the kind.
  double robot_hours = 0;
  double metres = 0;
};

// Simulates and audits a trial in `dir`, in this process.
Verdict judge(const Trial& trial, const std::filesystem::path& dir);

struct Search {
  std::uint64_t first_seed = 1;
  std::uint64_t trials = 1;
  unsigned jobs = 1;
};

// Judges each seed's trial in a process of its own, so that a crash or a hang is a verdict too.
// Verdicts come in the order of their seeds. No other thread may be running.
Result<> run(const Search& search,
             const std::function<void(std::uint64_t seed, const Verdict&)>& on_verdict);

// Leaves out each fault without which the trial still fails in the same way.
Result<Trial> shrink(Trial trial);

}  // namespace leash::search
