// The layout of a run's folder. On several machines, each has a folder of its own.
//
//   records/scenario.toml   the scenario as it was run
//   records/id              the same on each machine of one run
//   records/NAME.N.rec      one for each Writer
//   records/seal            each of those files with its size, once the run is over
//   records/sums            likewise the scenario and each log's segments, with their checksums
//   logs/ROBOT/N/           a robot's own log; N counts the times that its disk was wiped
//   report.json, report.html
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace leash::records {

// Makes `dir` ready for a run. What an earlier run left there is replaced; nothing else is touched.
Result<> create_folder(const std::filesystem::path& dir, std::string_view scenario_toml);

// A scenario's simulations are all alike, so they share this id.
inline constexpr std::string_view kSimulated = "simulated";
Result<> write_id(const std::filesystem::path& dir, std::string_view id);
// Empty for a run of an earlier release.
std::string read_id(const std::filesystem::path& dir);

// Lists the record files, so that a later loss shows. Every writer must be closed or dead.
Result<> seal_folder(const std::filesystem::path& dir);

// The record files of a sealed folder. It is an error if any is missing or has changed in size,
// or if the scenario or a log has.
Result<std::vector<std::filesystem::path>> sealed_files(const std::filesystem::path& dir);

// Of the scenario and all logs, as the run left them. None if the folder lacks its sums.
std::optional<std::uint32_t> checksum_of(const std::filesystem::path& dir);

std::filesystem::path records_folder(const std::filesystem::path& dir);
std::filesystem::path scenario_file(const std::filesystem::path& dir);
// The caller creates it.
std::filesystem::path log_folder(const std::filesystem::path& dir, std::string_view robot,
                                 int wipes);
// Those that exist, oldest first.
std::vector<std::filesystem::path> log_folders(const std::filesystem::path& dir,
                                               std::string_view robot);

Result<> write_text(const std::filesystem::path& file, std::string_view text);

}  // namespace leash::records
