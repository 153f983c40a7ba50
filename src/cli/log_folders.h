// What the commands that read robots' logs share.
#pragma once

#include <filesystem>
#include <fstream>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "io/disk/disk.h"
#include "log/inspect/boots.h"

namespace leash::cli {

Result<std::unique_ptr<io::Disk>> open_log(const std::filesystem::path& folder);
// Its file name, even if it ends in a slash.
std::filesystem::path last_part(const std::filesystem::path& path);
// What else `ARCHIVE/*` names: the notes on its keyring, and the file system's own folder.
// Robots' own logs may have their restraints beside them.
bool is_beside_logs(const std::filesystem::path& path);
bool awaits_first_segment(const std::filesystem::path& folder);
// Either of those.
bool is_passed_over(const std::filesystem::path& path);
// Puts the logs in place of each folder that holds only folders, as a site's does in an archive.
std::vector<std::filesystem::path> open_out(const std::vector<std::filesystem::path>& folders);
// Without those two kinds, unless nothing else is named.
std::vector<std::filesystem::path> logs_among(std::vector<std::filesystem::path> folders);

// A time on the day of its last record, or else of its last clip.
Result<WallTime> last_day_of(io::Disk& disk, std::span<const log::BootIndex> boots);
// Either may be empty. A time with no date is on the last day of any of the logs.
Result<log::Window> read_window(std::span<const std::filesystem::path> folders,
                                const std::string& from, const std::string& to);

// It refuses the name of a log's own file.
Result<std::ofstream> create_output(const std::filesystem::path& path);
Result<> flush(std::ostream& out, const std::filesystem::path& name);

}  // namespace leash::cli
