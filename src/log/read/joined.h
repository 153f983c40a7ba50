// A robot's own folder and its folder in an archive hold some of the same segments.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "io/disk/disk.h"

namespace leash::log {

// Every folder with segments in or under `dir`, through links too. Each has its real path.
Result<std::vector<std::filesystem::path>> find_logs(const std::filesystem::path& dir);

struct JoinedLog {
  std::filesystem::path folder;    // The first of them.
  std::unique_ptr<io::Disk> disk;  // For reading only.
};

// Folders that have a boot in common become one log, so that a reader gives each record once.
Result<std::vector<JoinedLog>> join_logs(const std::vector<std::filesystem::path>& folders);

}  // namespace leash::log
