#include "cli/log_folders.h"

#include <algorithm>
#include <cstring>

#include "base/try.h"
#include "io/disk/posix_disk.h"
#include "log/images/clips.h"
#include "log/inspect/wall_time.h"
#include "log/read/manifest.h"

namespace leash::cli {

Result<std::unique_ptr<io::Disk>> open_log(const std::filesystem::path& folder) {
  std::unique_ptr<io::Disk> disk = TRY(io::open_disk(folder));
  if (!TRY(log::list_segments(*disk)).empty()) return disk;
  // An archive may get a robot's clip before its first segment.
  if (awaits_first_segment(folder)) {
    if (!TRY(log::list_clips(*disk)).empty()) return disk;
    if (TRY(disk->size_of(log::kIncomingClip))) return disk;
  }
  return fail(
      "{} holds no .leashlog file; name a robot's [log] folder, or its folder in an archive",
      folder.string());
}

std::filesystem::path last_part(const std::filesystem::path& path) {
  return (path / "").parent_path().filename();
}

bool is_beside_logs(const std::filesystem::path& path) {
  std::error_code unknown;
  const std::filesystem::path name = last_part(path);
  return name == "lost+found" || name.extension() == ".restraints" ||
         (std::filesystem::is_regular_file(path, unknown) &&
          !log::parse_segment({path.filename()}));
}

bool awaits_first_segment(const std::filesystem::path& folder) {
  const auto files = io::open_disk(folder).and_then([](const auto& disk) { return disk->list(); });
  return files && std::ranges::all_of(*files, [](const io::FileInfo& file) {
           return file.name == log::kIncomingName || file.name.ends_with(log::kSentExtension) ||
                  file.name == log::kIncomingClip || log::parse_clip(file);
         });
}

std::vector<std::filesystem::path> open_out(const std::vector<std::filesystem::path>& folders) {
  std::vector<std::filesystem::path> logs;
  for (const std::filesystem::path& folder : folders) {
    std::vector<std::filesystem::path> inner;
    if (std::error_code unknown; awaits_first_segment(folder) && !open_log(folder)) {
      for (const auto& entry : std::filesystem::directory_iterator(folder, unknown)) {
        if (!entry.is_directory(unknown) || is_beside_logs(entry)) continue;
        const std::vector one{entry.path()};
        // A link may lead in a circle.
        std::ranges::copy(entry.is_symlink(unknown) ? one : open_out(one),
                          std::back_inserter(inner));
      }
    }
    std::ranges::sort(inner);
    std::ranges::copy(inner.empty() ? std::vector{folder} : inner, std::back_inserter(logs));
  }
  return logs;
}

bool is_passed_over(const std::filesystem::path& path) {
  return is_beside_logs(path) || awaits_first_segment(path);
}

std::vector<std::filesystem::path> logs_among(std::vector<std::filesystem::path> folders) {
  if (!std::ranges::all_of(folders, is_passed_over)) std::erase_if(folders, is_passed_over);
  return folders;
}

Result<WallTime> last_day_of(io::Disk& disk, std::span<const log::BootIndex> boots) {
  if (!boots.empty()) return end_of(boots);
  const std::vector<log::ClipFile> clips = TRY(log::list_clips(disk));
  return clips.empty() ? WallTime() : clips.back().made;
}

Result<log::Window> read_window(std::span<const std::filesystem::path> folders,
                                const std::string& from, const std::string& to) {
  WallTime last_day;
  for (const auto& folder : folders) {
    const std::unique_ptr<io::Disk> disk = TRY(open_log(folder));
    if (from.empty() && to.empty()) continue;
    const std::vector<log::BootIndex> boots = TRY(log::index_boots(*disk));
    last_day = std::max(last_day, TRY(last_day_of(*disk, boots)));
  }
  log::Window window;
  if (!from.empty()) window.from = TRY(log::parse_time(from, last_day));
  if (!to.empty()) window.to = TRY(log::parse_time(to, last_day));
  if (window.from <= window.to) return window;
  return fail("--from {} is after --to {}", log::local_text(window.from),
              log::local_text(window.to));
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
