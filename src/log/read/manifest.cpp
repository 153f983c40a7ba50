#include "log/read/manifest.h"

#include <algorithm>
#include <sstream>
#include <tuple>

#include "base/try.h"
#include "log/read/outline.h"

namespace leash::log {
namespace {

constexpr const char* kNextManifest = "manifest.part";
constexpr std::uint64_t kMaxManifestBytes = 64 << 20;  // Over a million boots.

}  // namespace

std::string sent_name(const Segment& segment) {
  return segment_name(segment.number, segment.boot).append(kSentExtension);
}

Result<Manifest> Manifest::read(io::Disk& disk) {
  Result<Manifest> older = read_file(disk, kUnreadableManifestName);
  if (!older) return fail("{}; if it stays so, delete it", older.error().message);
  Result<Manifest> newer = read_file(disk, kManifestName);
  if (!newer || older->entries_.empty()) return newer;
  for (const Entry& entry : newer->entries_) older->add(entry);
  return older;
}

Result<Manifest> Manifest::read_file(io::Disk& disk, const std::string& name) {
  const std::optional<std::uint64_t> bytes = TRY(disk.size_of(name));
  if (!bytes) return Manifest();
  if (*bytes > kMaxManifestBytes) return fail("{} is over 64 MiB", name);
  return disk.read(name, 0, *bytes).map(parse);
}

Manifest Manifest::parse(const std::string& text) {
  Manifest manifest;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::uint64_t boot = 0;
    Entry entry;
    if (!(words >> std::hex >> boot >> std::dec >> entry.first >> entry.last)) continue;
    entry.boot = BootId{boot};
    words >> entry.records >> entry.ticks_run >> entry.unix_ms >> entry.found;
    manifest.entries_.push_back(entry);
  }
  return manifest;
}

std::string Manifest::text() const {
  std::string text;
  for (const auto& [boot, first, last, records, ticks_run, unix_ms, found] : entries_) {
    text += fmt::format("{:016x} {} {} {} {} {} {:d}\n", static_cast<std::uint64_t>(boot), first,
                        last, records, ticks_run, unix_ms, found);
  }
  return text;
}

Result<> Manifest::write(io::Disk& disk) const {
  TRY(disk.remove(kNextManifest));
  const std::unique_ptr<io::File> file = TRY(disk.create(kNextManifest));
  TRY(file->append(text()).and_then([&] { return file->sync(); }));
  return disk.rename(kNextManifest, kManifestName);
}

bool Manifest::add(io::Disk& disk, const Segment& segment, bool found, const Ending* ending) {
  const Extent extent = read_reach(disk, segment);
  const std::optional<WallTime> time =
      ending != nullptr ? ending->time() : read_ending(disk, segment).time();
  return add(Entry{BootId{extent.boot()}, extent.segment(), extent.segment(), extent.records(),
                   extent.ticks_run(), time.value_or(WallTime()).time_since_epoch() / 1ms, found});
}

bool Manifest::add(const Entry& added) {
  const auto entry = std::ranges::find(entries_, added.boot, &Entry::boot);
  if (entry == entries_.end()) {
    entries_.push_back(added);
    return true;
  }
  const std::uint64_t first = std::min(entry->first, added.first);
  const bool goes_further = std::tie(added.last, added.records, added.ticks_run) >
                            std::tie(entry->last, entry->records, entry->ticks_run);
  const bool now_sent = added.last == entry->last && entry->found && !added.found;
  const bool changed = goes_further || now_sent || first != entry->first;
  if (now_sent) entry->found = false;
  if (goes_further) *entry = added;
  entry->first = first;
  return changed;
}

const Manifest::Entry* Manifest::find(BootId boot) const {
  const auto entry = std::ranges::find(entries_, boot, &Entry::boot);
  return entry == entries_.end() ? nullptr : &*entry;
}

bool Manifest::lists(const Segment& segment) const {
  const Entry* entry = find(segment.boot);
  return entry != nullptr && segment.number >= entry->first && segment.number <= entry->last;
}

}  // namespace leash::log
