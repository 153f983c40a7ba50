#include "log/read/old_formats.h"

#include <map>
#include <vector>

namespace leash::log {

void infer_unnamed_parents(io::Disk& disk, std::span<Life> lives) {
  std::map<std::uint64_t, BootId> owners;
  for (const Life& life : lives) {
    for (const Segment& segment : life.segments) {
      if (!owners.try_emplace(segment.number, segment.boot).second) return;
    }
  }
  for (Life& life : lives) {
    const Recap recap = life.recap.value_or(Recap());
    if (recap.format() < 2 && !recap.has_previous_boot() && owners.contains(life.first() - 1) &&
        read_opening(disk, life.segments.front()).tick.value_or(0) == 0) {
      life.parent = owners.at(life.first() - 1);
    }
  }
}

bool complete_old_lines(io::Disk& disk, Manifest& manifest) {
  constexpr int kMostAtOnce = 32;  // Each costs the reading of a segment, and a robot is waiting.
  int completed = 0;
  for (const Manifest::Entry& entry : std::vector(manifest.entries())) {
    if (entry.records > 0 || completed == kMostAtOnce) continue;
    const std::string name = segment_name(entry.last, entry.boot);
    const std::uint64_t bytes = disk.size_of(name).value_or(std::nullopt).value_or(0);
    if (bytes > 0 && manifest.add(disk, {name, entry.last, entry.boot, bytes}, entry.found))
      ++completed;
  }
  return completed > 0;
}

}  // namespace leash::log
