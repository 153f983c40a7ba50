#include "log/manifest.h"

#include <algorithm>
#include <sstream>

#include "base/try.h"

namespace leash::log {
namespace {

constexpr const char* kNextManifest = "manifest.part";
constexpr std::uint64_t kMaxManifestBytes = 64 << 20;  // Over a million boots.

}  // namespace

Result<Manifest> Manifest::read(io::Disk& disk) {
  Manifest manifest;
  const std::optional<std::uint64_t> bytes = TRY(disk.size_of(kManifestName));
  if (!bytes) return manifest;
  if (*bytes > kMaxManifestBytes) return fail("{} is over 64 MiB", kManifestName);
  std::istringstream lines(TRY(disk.read(kManifestName, 0, *bytes)));
  for (std::string line; std::getline(lines, line);) {
    std::uint64_t boot = 0, first = 0, last = 0;
    if (std::istringstream(line) >> std::hex >> boot >> std::dec >> first >> last) {
      manifest.entries_.push_back({BootId{boot}, first, last});
    }
  }
  return manifest;
}

Result<> Manifest::write(io::Disk& disk) const {
  std::string text;
  for (const auto& [boot, first, last] : entries_) {
    text += fmt::format("{:016x} {} {}\n", static_cast<std::uint64_t>(boot), first, last);
  }
  TRY(disk.remove(kNextManifest));
  const std::unique_ptr<io::File> file = TRY(disk.create(kNextManifest));
  TRY(file->append(text).and_then([&] { return file->sync(); }));
  return disk.rename(kNextManifest, kManifestName);
}

bool Manifest::add(const Segment& segment) {
  const auto entry =
      std::ranges::find(entries_.rbegin(), entries_.rend(), segment.boot, &Entry::boot);
  if (entry == entries_.rend()) {
    entries_.push_back({segment.boot, segment.number, segment.number});
    return true;
  }
  if (segment.number >= entry->first && segment.number <= entry->last) return false;
  entry->first = std::min(entry->first, segment.number);
  entry->last = std::max(entry->last, segment.number);
  return true;
}

}  // namespace leash::log
