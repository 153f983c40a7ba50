// Finds and opens the logs among the paths that a person names. Every reader begins here.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "io/disk/disk.h"

namespace leash::log {

// An archive that knows a robot's site names it in this file of the robot's folder.
inline constexpr const char* kSiteName = "site.txt";
void note_site(io::Disk& disk, const std::string& site);
// By that file, or else by a name like SITE/ROBOT. Empty if neither says.
std::string site_of(io::Disk& disk, const std::string& robot);

struct OpenLog {
  std::vector<std::filesystem::path> folders;  // One, unless join_logs() has made it.
  std::unique_ptr<io::Disk> disk;              // For reading only.
};

// A log is a folder that has segments or clips, or has had segments. This fails for any other, and
// for one with a file that this user may not read, which would pass for damage.
Result<std::unique_ptr<io::Disk>> open_log(const std::filesystem::path& folder);

// Each path that was named is in one of these, or else all that lies under it is.
struct FoundLogs {
  std::vector<OpenLog> logs;
  std::vector<std::filesystem::path> empty;   // Perhaps of a robot that has yet to send a record.
  std::vector<std::filesystem::path> others;  // What lies beside logs, such as notes on a keyring.
  std::vector<Error> unreadable;              // Any of these may be a log.
  std::vector<Error> mistaken;                // Named, and neither a log nor anything beside one.
};

// In or under `paths`, through links too. A folder that is reached twice counts once.
FoundLogs find_logs(std::span<const std::filesystem::path> paths);

}  // namespace leash::log
