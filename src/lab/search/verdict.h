// Judges one trial, in this process.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "lab/audit/report.h"
#include "lab/records/records.h"
#include "lab/scenario/scenario.h"
#include "lab/search/cases.h"

namespace leash::search {

struct Verdict {
  std::string failure;  // Empty if all is well. Up to its first colon, it names the kind.
  double robot_hours = 0;
  double metres = 0;

  // Simulates and audits a scenario file in `dir`, and counts it. Notes a broken promise.
  Result<audit::Report> run(const std::string& text, const std::filesystem::path& dir);
};

// Checks that the fleet drives again after its faults: one that stands still keeps every promise.
Result<Verdict> judge_recovery(const Trial& drawn, const std::filesystem::path& dir);

// Runs both files with this seed, in `dir` and `dir`/reference. While the variant falls short, it
// tries further seeds, and fails only if the mean of six is three standard errors past its limit.
Result<Verdict> compare(const Pair& pair, std::uint64_t seed, const std::filesystem::path& dir);

// A sentence, if a plan drove or eased a tick that began with the local stop pressed, or after the
// robot had had a tick to learn that the plan's instruction was over. Where trips are chained, only
// a dwell ends one. Where they last until `done`, only the next trip does.
std::optional<std::string> misconduct(const lab::Scenario& scenario, lab::NodeIndex node,
                                      const records::RobotRecords& records,
                                      const records::HostRecords& host);

}  // namespace leash::search
