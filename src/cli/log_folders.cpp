#include "cli/log_folders.h"

#include <algorithm>
#include <cstring>
#include <iostream>
#include <set>

#include "base/parallel.h"
#include "base/try.h"
#include "log/images/clips.h"
#include "log/inspect/wall_time.h"
#include "log/read/joined.h"

namespace leash::cli {

Outcome& Outcome::add(Exit exit) {
  const auto rank = [](Exit one) {
    return std::pair(one != Exit::kWell && one != Exit::kNotKnown, one);
  };
  exit_ = std::ranges::max(exit_, exit, {}, rank);
  return *this;
}

Outcome& Outcome::add(const log::Findings& findings) {
  if (!findings.damage.empty()) return add(Exit::kBrokenPromise);
  return add(findings.unknown.empty() ? Exit::kWell : Exit::kNotKnown);
}

Outcome& Outcome::add(const Error& error) {
  std::cerr << "leash: " << error.message << '\n';
  return add(Exit::kBadInput);
}

Result<log::FoundLogs> open_logs(std::span<const std::filesystem::path> paths, Outcome& outcome) {
  log::FoundLogs found = log::find_logs(paths);
  std::vector<Error> errors = found.unreadable;
  errors.insert(errors.end(), found.mistaken.begin(), found.mistaken.end());
  for (const Error& error : errors) {
    if (found.logs.empty() && &error == &errors.back()) return tl::unexpected(error);
    outcome.add(error);
  }
  return found;
}

Result<WallTime> last_day_of(io::Disk& disk, std::span<const log::BootIndex> boots) {
  if (!boots.empty()) return end_of(boots);
  const std::vector<log::ClipFile> clips = TRY(log::list_clips(disk));
  return clips.empty() ? WallTime() : clips.back().made;
}

Result<log::Window> read_window(std::span<const log::OpenLog> logs, const std::string& from,
                                const std::string& to) {
  if (from.empty() && to.empty()) return log::Window();
  const auto window_on = [&](WallTime day) -> Result<log::Window> {
    log::Window window;
    if (!from.empty()) window.from = TRY(log::parse_time(from, day));
    if (!to.empty()) window.to = TRY(log::parse_time(to, day));
    return window;
  };
  const bool has_dates =
      window_on({}).value_or(log::Window()) == window_on(WallTime(48h)).value_or(log::Window());
  std::vector<WallTime> days(has_dates ? 0 : logs.size());
  const auto find_day = [&](std::size_t i) -> Result<> {
    const std::vector<log::BootIndex> boots = TRY(log::index_boots(*logs[i].disk));
    days[i] = TRY(last_day_of(*logs[i].disk, boots));
    return {};
  };
  std::ignore = in_parallel(days.size(), find_day, 1);  // Whoever reads a log reports its failure.
  std::set<WallTime> last_days(days.begin(), days.end());
  last_days.erase(WallTime());
  if (last_days.empty()) last_days.emplace();
  const log::Window window = TRY(window_on(*last_days.rbegin()));
  if (window.from > window.to) {
    return fail("--from {} is after --to {}", log::local_text(window.from),
                log::local_text(window.to));
  }
  if (window_on(*last_days.begin()).value_or(log::Window()) != window) {
    std::cerr << "Note: these logs end on different days. All were read" << describe(window)
              << "; for another day, give its date\n";
  }
  return window;
}

std::string describe(log::Window window) {
  return (window.from == WallTime::min() ? "" : " from " + log::local_text(window.from)) +
         (window.to == WallTime::max() ? "" : " to " + log::local_text(window.to));
}

Result<Selection> select_logs(std::span<const std::filesystem::path> paths, const std::string& from,
                              const std::string& to, Outcome& outcome) {
  log::FoundLogs found = TRY(open_logs(paths, outcome));
  Selection selection{TRY(log::join_logs(std::move(found.logs)))};
  selection.window = TRY(read_window(selection.robots, from, to));
  for (const std::filesystem::path& folder : found.empty) {
    std::cerr << folder.string() << " has no records yet\n";
    if (!selection.window.is_all()) outcome.add(Exit::kNotKnown);
  }
  return selection;
}

Result<std::ofstream> create_output(const std::filesystem::path& path) {
  if (log::parse_segment({path.filename()}) || log::parse_clip({path.filename()})) {
    return fail("will not write over {}", path.string());
  }
  if (std::ofstream file(path, std::ios::binary); file) return file;
  return fail("cannot write {}: {}", path.string(), std::strerror(errno));
}

Result<> flush(std::ostream& out, const std::filesystem::path& name) {
  if (out.flush()) return {};
  out.clear();
  out.put('\n').flush();  // errno may have changed since the failure, and this sets it again.
  return fail("cannot write {}: {}", name.string(), std::strerror(errno));
}

}  // namespace leash::cli
