// What a Mirror does for one folder: it sends what the bucket lacks, and restores what the disk has
// lost.
#include <algorithm>
#include <ranges>
#include <set>

#include "archive/bucket/mirror.h"
#include "base/try.h"
#include "io/disk/posix_disk.h"
#include "log/images/clips.h"
#include "log/read/history.h"

namespace leash::archive {
namespace {

// Each way. Folders take turns, so all robots' newest files are back before anyone's oldest.
constexpr Duration kSweepTurn = 20s;

using Sizes = std::map<std::string, std::uint64_t>;

Sizes sizes_of(const std::vector<io::FileInfo>& files) {
  Sizes sizes;
  for (const io::FileInfo& file : files) sizes[file.name] = file.bytes;
  return sizes;
}

// Under its own name, or as a second copy if another has that.
bool is_among(const Sizes& files, const io::FileInfo& file) {
  if (!files.contains(file.name)) return false;
  const std::string stem = file.name.substr(0, file.name.find_first_of("~."));
  return std::any_of(files.lower_bound(stem), files.upper_bound(stem + "~~"),
                     [&](const auto& other) { return other.second == file.bytes; });
}

bool lists_all_of(const log::Manifest& own, const log::Manifest& other) {
  return std::ranges::all_of(other.entries(), [&](const auto& entry) {
    return own.lists({"", entry.first, entry.boot}) && own.lists({"", entry.last, entry.boot});
  });
}

// Leaves the segments that follow a held one of their boot, and those boots' clips. A backup has
// such holes once its robot has sent the newest.
void keep_only_holes(std::vector<io::FileInfo>& lost, const std::vector<io::FileInfo>& held) {
  std::map<BootId, std::set<std::uint64_t>> numbers;
  std::set<std::pair<BootId, std::uint64_t>> sealed;  // An open copy is only a segment's start.
  for (const io::FileInfo& file : held) {
    const std::optional<log::Segment> segment = log::parse_segment(file);
    if (!segment) continue;
    numbers[segment->boot].insert(segment->number);
    if (!log::is_open_copy(file.name)) sealed.emplace(segment->boot, segment->number);
  }
  std::set<BootId> boots;
  std::erase_if(lost, [&](const io::FileInfo& file) {
    const std::optional<log::Segment> segment = log::parse_segment(file);
    if (!segment) return false;
    const std::set<std::uint64_t>& its = numbers[segment->boot];
    if (its.empty() || segment->number < *its.begin()) return true;
    if (its.contains(segment->number) &&
        (log::is_open_copy(file.name) || sealed.contains({segment->boot, segment->number})))
      return true;
    boots.insert(segment->boot);
    return false;
  });
  std::erase_if(lost, [&](const io::FileInfo& file) {
    return !log::parse_segment(file) &&
           !boots.contains(log::parse_clip(file).value_or(log::ClipFile()).boot);
  });
}

}  // namespace

Result<> Mirror::sweep(Folder& folder) {
  Listing there = TRY(Shelf(bucket_, folder.name).list());
  if (std::ranges::count(folder.name, '/') < kFolderDepth) {
    // So a robot whose own listing fails is still missed.
    for (const std::string& name : there.folders) {
      Folder& inner = folder_of(folder.name + name + "/");
      const std::lock_guard writing(inner.writing);
      if (!has(inner, ".")) TRY(mark_unknown(inner));
    }
    std::error_code unseen;
    for (std::filesystem::directory_iterator entry(path_ / folder.name, unseen), end; entry != end;
         entry.increment(unseen)) {
      const std::string name = entry->path().filename();
      if (entry->is_directory(unseen) && name != "lost+found" && !name.starts_with('.'))
        there.folders.push_back(name);
    }
    for (const std::string& name : there.folders) {
      Folder& inner = folder_of(folder.name + name + "/");
      const std::lock_guard lock(mutex_);
      schedule(inner, Instant::max());
    }
  }
  if (folder.name.empty()) return {};

  // Every folder is listed before any is filled, so that no robot has to send its files again.
  const bool was_listed = has(folder, kRestoredName) || !coming_back(folder).empty();
  const std::vector<io::FileInfo> lost = TRY(find_lost(folder, there));
  Result<> outcome = has(folder, ".") ? send_lacking(folder, there) : Result<>();
  if (!lost.empty()) {
    sweep_soon(folder.name);
    const std::unique_ptr<io::Disk> disk = TRY(io::open_disk(path_ / folder.name));
    TRY(Shelf(bucket_, folder.name).fetch_site(*disk));
  }
  const Instant turn_ends = clock_.now() + kSweepTurn;
  for (const io::FileInfo& file : lost) {
    if (!was_listed || clock_.now() > turn_ends) break;
    if (const Result<> restored = restore(folder, file); !restored) outcome = restored;
    if (!has_room()) break;  // So each robot gets one file at least.
  }
  return outcome;
}

Result<> Mirror::keep(Folder& folder, const Confirmed& file) {
  Shelf shelf(bucket_, folder.name);
  const std::optional<Object> there = TRY(shelf.head(file.name));
  if (there && there->sha256 == file.sha256) return {};
  const std::unique_ptr<io::Disk> disk = TRY(io::open_disk(path_ / folder.name));
  if (TRY(shelf.keep(*disk, file.name, there)) != file.sha256)
    return fail("{} has changed on the archive's disk", file.name);
  const auto segment = log::parse_segment({file.name, TRY(disk->size_of(file.name)).value_or(0)});
  const std::lock_guard listing(folder.listing);
  // A gap may mean that the store was put back to an earlier state.
  if (segment && !TRY(shelf.add_to_manifest(*disk, {&*segment, 1}))) sweep_soon(folder.name);
  return {};
}

// Oldest first, so that readers see a gap until it is done. One bad file holds up no other.
Result<> Mirror::send_lacking(Folder& folder, const Listing& there) {
  Shelf shelf(bucket_, folder.name);
  const std::unique_ptr<io::Disk> disk = TRY(io::open_disk(path_ / folder.name));
  const auto is_growing = [&](const std::string& name) {
    const std::lock_guard lock(mutex_);
    const bool may_be = folder.growing.empty() ? log::is_open_copy(name) : name == folder.growing;
    if (!may_be || folder.rested <= clock_.now()) return false;
    return folder.awaits_rest = true;
  };
  Sizes kept = sizes_of(there.files);
  Result<> outcome;
  const Instant turn_ends = clock_.now() + kSweepTurn;
  for (const io::FileInfo& file : TRY(disk->list())) {
    if (!is_log_file(file) || is_among(kept, file) || is_growing(file.name)) continue;
    if (clock_.now() > turn_ends) {
      sweep_soon(folder.name);
      if (outcome) outcome = fail("it has yet to take all that the archive has");
      break;
    }
    const Result<std::string> sent = shelf.head(file.name).and_then(
        [&](const auto& other) { return shelf.keep(*disk, file.name, other); });
    if (sent) kept[file.name] = file.bytes;
    if (!sent && has(folder, file.name)) outcome = tl::unexpected(sent.error());
  }
  std::vector<log::Segment> history = TRY(log::list_history(*disk));
  std::erase_if(history, [&](const log::Segment& one) { return !kept.contains(one.name); });
  const std::lock_guard listing(folder.listing);
  return shelf.add_to_manifest(*disk, history).and_then([&](bool) { return outcome; });
}

// Files that an operator has deleted to free room are not lost. The folder shows the difference: it
// still has kRestoredName, its manifest lists all that the bucket's does, and no boot has a hole.
Result<std::vector<io::FileInfo>> Mirror::find_lost(Folder& folder, const Listing& there) {
  std::vector<io::FileInfo> lost;
  Shelf shelf(bucket_, folder.name);
  log::Manifest manifest = there.files.empty() ? log::Manifest() : TRY(shelf.manifest());
  if (shelf.has_damaged_manifest())
    warn_(
        fmt::format("the bucket's manifest of /{} is damaged, and will be made anew", folder.name));
  const std::lock_guard writing(folder.writing);
  folder.was_restored = has(folder, kRestoredName);
  if (there.files.empty() && !has(folder, ".")) return lost;
  const std::unique_ptr<io::Disk> disk = TRY(make(folder));
  const log::Manifest own = TRY(log::Manifest::read(*disk));
  const bool lists_more = !lists_all_of(own, manifest);
  const std::vector<io::FileInfo> files = TRY(disk->list());
  std::ranges::copy_if(there.files, std::back_inserter(lost),
                       [held = sizes_of(files)](const auto& one) { return !is_among(held, one); });
  const bool is_whole = folder.was_restored && !lists_more && !has(folder, log::kRestoringName);
  if (is_whole) keep_only_holes(lost, files);
  const bool has_log = std::ranges::any_of(files, is_log_file);
  if (!lost.empty() && has_log && !has_room()) {
    warn_(
        fmt::format("the disk is too full, so {} files of /{} stay in the bucket alone; to restore "
                    "them, make room and delete its {}",
                    std::exchange(lost, {}).size(), folder.name, kRestoredName));
  }
  if (is_whole) return lost;
  if (lost.empty() && !lists_more)
    return end_restore(folder, *disk, has_log).map([&] { return lost; });
  TRY(begin_restore(folder, *disk, lost));
  for (const log::Manifest::Entry& entry : own.entries()) manifest.add(entry);
  if (lists_more) TRY(manifest.write(*disk));
  return lost;
}

// With `writing` held.
Result<> Mirror::begin_restore(Folder& folder, io::Disk& disk, std::span<const io::FileInfo> lost) {
  if (read_coming_back(disk).empty())
    warn_(fmt::format("restores {} files of /{} from the bucket", lost.size(), folder.name));
  TRY(store(disk, log::kRestoringName, list_as_coming_back(lost)));
  sweep_soon(folder.name);
  return {};
}

// With `writing` held.
Result<> Mirror::end_restore(Folder& folder, io::Disk& disk, bool has_log) {
  if (!folder.was_restored && has_log) {
    TRY(disk.create(kRestoredName));
    folder.was_restored = true;
  }
  return disk.remove(log::kRestoringName);
}

Result<> Mirror::restore(Folder& folder, const io::FileInfo& file) {
  const std::unique_ptr<io::Disk> disk = TRY(io::open_disk(path_ / folder.name));
  const std::string bytes = TRY(Shelf(bucket_, folder.name).fetch(file));
  const std::lock_guard writing(folder.writing);
  const std::optional<std::uint64_t> held = TRY(disk->size_of(file.name));
  if (held == file.bytes) return {};
  return store(*disk, held ? second_name(file.name, retention::sha256_of(bytes)) : file.name,
               bytes);
}

// With `writing` held. A conversation may hold the folder's own lock for long, so this takes none.
Result<std::unique_ptr<io::Disk>> Mirror::make(const Folder& folder) {
  if (!has(folder, ".")) {
    TRY(root_.settle("."));  // It fails if the volume is not mounted.
    TRY(io::make_disk(path_ / folder.name));
  }
  return io::open_disk(path_ / folder.name);
}

// With `writing` held. Until the bucket answers, nobody knows whether the robot has older records.
Result<> Mirror::mark_unknown(const Folder& folder) {
  return make(folder).and_then(
      [](const auto& disk) { return store(*disk, log::kRestoringName, ""); });
}

std::string Mirror::coming_back(const Folder& folder) const {
  const auto disk = io::open_disk(path_ / folder.name);
  return disk ? read_coming_back(**disk) : "";
}

bool Mirror::has_room() const {
  std::error_code unseen;
  const std::filesystem::space_info room = space(path_, unseen);
  return static_cast<double>(room.available) >=
         limits_.kept_free * static_cast<double>(room.capacity);
}

bool Mirror::has(const Folder& folder, const std::string& file) const {
  std::error_code unseen;
  return exists(path_ / folder.name / file, unseen);
}

}  // namespace leash::archive
