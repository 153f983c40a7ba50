// Looks for a fleet under which a promise breaks, or that drives less than it should.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

#include "lab/search/verdict.h"

namespace leash::search {

// All that it takes to draw one trial again.
struct Case {
  Property property = Property::kRecovery;
  std::uint64_t seed = 0;
};

// Each simulates and audits in `dir`, in this process. The first compares nothing.
Verdict judge(const Trial& trial, const std::filesystem::path& dir);
Verdict judge(Case drawn, const std::filesystem::path& dir);

struct Search {
  std::uint64_t first_seed = 1;
  std::uint64_t seeds = 1;
  unsigned jobs = 1;
  // Each seed is tried for each of these. If there are none, each is tried for kRecovery, and every
  // fourth also for kRadiosAndPlaces, kOrders, kPods and the comparisons, in turn.
  std::vector<Property> properties;

  [[nodiscard]] std::vector<Case> cases_of(std::uint64_t seed) const;
};

// Judges each case in a process of its own, so that a crash or a hang is a verdict too. Verdicts
// come in the order of their seeds. No other thread may be running.
Result<> run(const Search& search, const std::function<void(Case, const Verdict&)>& on_verdict);

// Leaves out each fault without which the trial still fails in the same way.
Result<Trial> shrink(Trial trial);

}  // namespace leash::search
