// What can be learnt of one segment without a replay.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "log/recap.h"
#include "log/segment.h"

namespace leash::log {

// Nothing if that shows a clock which has not been set since the power came on.
std::optional<WallTime> set_time(Tick tick, std::optional<WallTime> tick_zero);

// When the boot before ended, which a clock that has since fallen behind cannot change.
std::optional<WallTime> previous_end(const Recap& recap);

struct Opening {
  std::optional<Tick> tick;  // Absent if the first block is unreadable.
  // When the last plan before it started, and when the course that is in force was set.
  std::optional<Tick> last_start;
  Tick course_set = 0;
  std::optional<WallTime> tick_zero;  // By the first Anchor that is left.
  Duration tick_origin{};             // On the robot's clock.
  std::string robot;                  // Empty if it is unreadable.
  Recap recap;                        // Without its records.
};

// Reads the first blocks only, unless they are damaged.
Opening read_opening(io::Disk& disk, const Segment& segment);

struct Ending {
  Tick tick = 0;  // The last `ticks_run`.
  std::optional<WallTime> tick_zero;
  bool clean = false;  // It holds an End.
  bool at_rest = false;
  bool torn = false;
  bool cut_short = false;  // Its end is known to be lost.
  bool lost_records = false;
  Summary summary;

  // Absent if the wall clock had not been set.
  [[nodiscard]] std::optional<WallTime> time() const { return set_time(tick, tick_zero); }
};

// Reads the whole segment.
Ending read_ending(io::Disk& disk, Segment segment);

// From `next`, the opening of the next segment, or else by reading the whole of this one.
Summary read_summary(io::Disk& disk, const Segment& segment, const Opening& next);

// Whether its file is known not to be the one that the robot wrote. `recap` is its own.
bool is_copy(io::Disk& disk, const Segment& segment, const Recap& recap);
// By its last Anchor. Reads only the end of the first file.
std::optional<WallTime> read_last_tick_zero(io::Disk& disk, const Segment& segment);

struct Reach {
  Extent extent;
  bool read_failed = false;  // So it may reach further.
};

// As far as its last intact block. Reads only the end of the first file.
Reach read_reach(io::Disk& disk, const Segment& segment);

}  // namespace leash::log
