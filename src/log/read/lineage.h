// Which of a folder's boots follows which.
#pragma once

#include <optional>
#include <vector>

#include "log/read/outline.h"

namespace leash::log {

// What a folder has of one boot.
struct Life {
  std::vector<Segment> segments;   // Never empty.
  std::optional<Recap> recap;      // Absent if none can be read.
  std::optional<WallTime> latest;  // Absent if its clock was not set.
  // The boot that it names, or else the one whose numbers it continues.
  std::optional<BootId> parent;

  [[nodiscard]] BootId id() const { return segments.front().boot; }
  [[nodiscard]] std::uint64_t first() const { return segments.front().number; }
  [[nodiscard]] std::uint64_t last() const { return segments.back().number; }
};

// From list_segments(), in the order of list_history(). Sets Segment::copies and Segment::follows.
std::vector<Life> trace_lives(io::Disk& disk, std::vector<Segment> files);

}  // namespace leash::log
