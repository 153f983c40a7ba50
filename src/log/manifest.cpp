#include "log/manifest.h"

#include <algorithm>
#include <sstream>

namespace leash::log {
namespace {

constexpr const char* kNextManifest = "manifest.part";
constexpr std::uint64_t kMaxManifestBytes = 64 << 20;  // Over a million boots.

}  // namespace

Result<Manifest> Manifest::read(io::Disk& disk) {
  return disk.size_of(kManifestName)
      .and_then([&](std::optional<std::uint64_t> bytes) -> Result<std::string> {
        if (!bytes) return "";
        if (*bytes > kMaxManifestBytes) return fail("{} is over 64 MiB", kManifestName);
        return disk.read(kManifestName, 0, *bytes);
      })
      .map([](const std::string& text) {
        Manifest manifest;
        std::istringstream lines(text);
        for (std::string line; std::getline(lines, line);) {
          std::uint64_t boot = 0;
          Entry entry;
          if (std::istringstream(line) >> std::hex >> boot >> std::dec >> entry.first >>
              entry.last) {
            entry.boot = BootId{boot};
            manifest.entries_.push_back(entry);
          }
        }
        return manifest;
      });
}

Result<> Manifest::write(io::Disk& disk) const {
  std::string text;
  for (const auto& [boot, first, last] : entries_) {
    text += fmt::format("{:016x} {} {}\n", static_cast<std::uint64_t>(boot), first, last);
  }
  return disk.remove(kNextManifest)
      .and_then([&] { return disk.create(kNextManifest); })
      .and_then([&](const std::unique_ptr<io::File>& file) {
        return file->append(text).and_then([&] { return file->sync(); });
      })
      .and_then([&] { return disk.rename(kNextManifest, kManifestName); });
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
