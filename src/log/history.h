// Puts a folder's segments in the order in which they were written, and finds what is missing.
// Numbers alone cannot do it: a robot whose disk was replaced counts from 1 again, and its folder
// in an archive then holds both counts.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "log/reader.h"

namespace leash::log {

// What the wall clock said at tick 0, going by an Anchor record.
inline WallTime tick_zero_of(const Record& anchor) {
  return WallTime(Duration(anchor.anchor().unix_us())) - anchor.tick() * kTickPeriod;
}

struct Opening {
  std::optional<Tick> tick;  // Absent if the first block is unreadable.
  Tick course_set = 0;       // When the Started, Rest or Missed that is in force happened.
  std::optional<WallTime> tick_zero;
  Duration tick_origin{};  // On the robot's clock.
  std::optional<BootId> previous_boot;
};

// Reads the first blocks only.
Opening read_opening(io::Disk& disk, const Segment& segment);

struct Ending {
  Tick tick = 0;  // The last `ticks_run`.
  std::optional<WallTime> tick_zero;
  bool clean = false;  // It holds an End.
  bool at_rest = false;
  bool torn = false;
};

// Reads the whole segment.
Ending read_ending(io::Disk& disk, const Segment& segment);

// For readers. Sets each Segment::missing_after. What is missing before the first was deleted on
// purpose. The wall clock decides only where the numbers do not.
Result<std::vector<Segment>> list_history(io::Disk& disk);

}  // namespace leash::log
