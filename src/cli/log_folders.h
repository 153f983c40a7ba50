// What the commands that read robots' logs share.
#pragma once

#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <vector>

#include "cli/command.h"
#include "log/inspect/boots.h"
#include "log/inspect/findings.h"
#include "log/read/folders.h"

namespace leash::cli {

// Makes a command's exit status of all that it met. Bad input counts for most, and what is not
// known for less than what is lost.
class Outcome {
 public:
  Outcome& add(Exit exit);
  Outcome& add(const log::Findings& findings);
  // Prints it. The command goes on with the other logs.
  Outcome& add(const Error& error);
  [[nodiscard]] Exit exit() const { return exit_; }

 private:
  Exit exit_ = Exit::kWell;
};

// Fails if none can be read. Otherwise `outcome` gets those that cannot.
Result<log::FoundLogs> open_logs(std::span<const std::filesystem::path> paths, Outcome& outcome);

// A time on the day of its last record, or else of its last clip.
Result<WallTime> last_day_of(io::Disk& disk, std::span<const log::BootIndex> boots);
// Either may be empty. A time with no date is on the last day of any of the logs. If those days
// differ, this says which it took.
Result<log::Window> read_window(std::span<const log::OpenLog> logs, const std::string& from,
                                const std::string& to);
// Like " from TIME to TIME". Empty for all time.
std::string describe(log::Window window);

// For a command that gives each robot's records once, however many folders have them.
struct Selection {
  std::vector<log::OpenLog> robots;
  log::Window window;
};
Result<Selection> select_logs(std::span<const std::filesystem::path> paths, const std::string& from,
                              const std::string& to, Outcome& outcome);

// It refuses the name of a log's own file.
Result<std::ofstream> create_output(const std::filesystem::path& path);
Result<> flush(std::ostream& out, const std::filesystem::path& name);

}  // namespace leash::cli
