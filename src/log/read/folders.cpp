#include "log/read/folders.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/parallel.h"
#include "base/try.h"
#include "io/disk/descriptor.h"
#include "io/disk/posix_disk.h"
#include "log/images/images.h"
#include "log/mark.h"
#include "log/read/manifest.h"

namespace leash::log {
namespace {

namespace fs = std::filesystem;

bool shows_a_log(const std::string& name) {
  return parse_segment({name}) || name.ends_with(kClipExtension) || name == kIncomingClip ||
         name == kManifestName || name == kMarkName || name == kRestoringName;
}

bool is_on_its_way(const std::string& name) {
  return name == kIncomingName || name == kSiteName || name.ends_with(kSentExtension);
}

bool is_never_a_log(const fs::path& path) {
  const fs::path name = (path / "").parent_path().filename();
  return name == "lost+found" || name.extension() == ".restraints";
}

tl::unexpected<Error> no_log(const fs::path& path) {
  return fail(
      "{} holds no .leashlog file; name a robot's [log] folder, or its folder in an archive",
      path.string());
}

class Search {
 public:
  void add_named(const fs::path& path) {
    const std::size_t others = found.others.size();
    std::error_code unknown;
    if (visit(path, false) || found.others.size() == others) return;
    if (found.others.back() != path || is_never_a_log(path) || !is_directory(path, unknown)) return;
    found.others.pop_back();
    found.mistaken.push_back(no_log(path).value());
  }

  FoundLogs found;

 private:
  // True if a log is in or under it, or may be. A robot's folder is also its user's home, so of
  // what lies `in_log`, only further logs count, and hidden folders are that user's own.
  bool visit(const fs::path& path, bool in_log) try {
    if (in_log && path.filename().string().starts_with('.')) return false;
    // A link that leads nowhere throws, as it may stand for a robot.
    if (is_never_a_log(path) || !is_directory(canonical(path))) {
      if (!in_log) found.others.push_back(path);
      return false;
    }
    if (!met_.insert(canonical(path)).second) return true;
    std::vector<std::string> files;
    std::set<fs::path> inner;
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      if (std::error_code unknown; entry.is_directory(unknown) || leads_nowhere(entry)) {
        inner.insert(entry.path());
      } else {
        files.push_back(entry.path().filename());
      }
    }
    const bool is_log = std::ranges::any_of(files, shows_a_log);
    if (is_log) found.logs.push_back({{path}});
    bool has_logs = is_log;
    for (const fs::path& folder : inner) has_logs |= visit(folder, in_log || is_log);
    if (has_logs || in_log) return has_logs;
    if (!std::ranges::all_of(files, is_on_its_way)) {
      found.others.push_back(path);
    } else if (std::ranges::all_of(inner, is_never_a_log)) {
      found.empty.push_back(path);
    }
    return false;
  } catch (const fs::filesystem_error& error) {
    found.unreadable.push_back(io::cannot("read", path, error.code()).value());
    return true;
  }

  static bool leads_nowhere(const fs::directory_entry& entry) {
    std::error_code unknown;
    return entry.is_symlink(unknown) && !exists(entry.status(unknown));
  }

  std::set<fs::path> met_;
};

}  // namespace

// It is not synced, since the robot's next call would mend it.
void note_site(io::Disk& disk, const std::string& site) {
  if (site.empty() || site_of(disk, "") == site) return;
  disk.jot(kSiteName, site + '\n');
}

std::string site_of(io::Disk& disk, const std::string& robot) {
  const std::string noted = disk.read(kSiteName, 0, 256).value_or("");
  if (const std::size_t end = noted.find('\n'); end != noted.npos) return noted.substr(0, end);
  return robot.substr(0, robot.find('/') == robot.npos ? 0 : robot.find('/'));
}

Result<std::unique_ptr<io::Disk>> open_log(const fs::path& folder) {
  std::unique_ptr<io::Disk> disk = TRY(io::open_disk(folder));
  const std::vector<io::FileInfo> files = TRY(disk->list());
  if (std::ranges::none_of(files, shows_a_log, &io::FileInfo::name)) return no_log(folder);
  for (const io::FileInfo& file : files) {
    if (!shows_a_log(file.name) && !file.name.ends_with(kImageExtension)) continue;
    const fs::path path = folder / file.name;
    if (::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) == 0 || errno != EACCES) continue;
    return fail("{}; use sudo, or join that file's group",
                io::cannot("read", path).value().message);
  }
  return disk;
}

FoundLogs find_logs(std::span<const fs::path> paths) {
  Search search;
  for (const fs::path& path : paths) search.add_named(path);
  FoundLogs& found = search.found;
  std::vector<Result<>> opened(found.logs.size());
  std::ignore = in_parallel(opened.size(), [&](std::size_t i) {
    OpenLog& log = found.logs[i];
    return opened[i] = open_log(log.folders[0]).map([&](auto disk) { log.disk = std::move(disk); });
  });
  for (const Result<>& one : opened) {
    if (!one) found.unreadable.push_back(one.error());
  }
  std::erase_if(found.logs, [](const OpenLog& log) { return !log.disk; });
  // Nothing is passed over unless something is read.
  if (found.logs.empty() && found.unreadable.empty() && found.mistaken.empty()) {
    for (const fs::path& path : paths) found.mistaken.push_back(no_log(path).value());
  }
  return std::move(found);
}

}  // namespace leash::log
