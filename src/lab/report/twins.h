// What a fault cost is how much further the same seed drives without it. Only a simulation can
// tell, and each twin takes as long as the run. journal/fault-costs.md has why nothing is
// estimated.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

#include "base/result.h"
#include "lab/audit/report.h"
#include "lab/scenario/scenario.h"

namespace leash::report {

// kAuto runs a twin for each fault and each spell if those are few and small. Failing that it runs
// one for each spell, or none. That depends on the scenario alone, so one seed gives one report.
enum class Twins : std::uint8_t { kAuto, kAll, kNone };

// Adds the twins' metres to the records in `dir`, where the scenario has been simulated.
Result<> simulate_twins(const lab::Scenario& scenario, const std::filesystem::path& dir,
                        Twins which, std::size_t threads);

// Sets the metres lost of those faults and spells whose twins the records have.
Result<> read_twins(const std::filesystem::path& dir, audit::Report& report);

}  // namespace leash::report
