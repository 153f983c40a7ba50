// What can be learnt of one segment without a replay.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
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

// Whose each boot in a folder is. A board may have had the keys of several robots.
class Owners {
 public:
  static Result<Owners> make(io::Disk& disk);

  // Empty if nothing says.
  const std::string& of(BootId boot);
  std::string of(const Image& image) {
    return image.robot().empty() ? of(BootId{image.boot()}) : image.robot();
  }

 private:
  Owners(io::Disk& disk, std::vector<Segment> segments)
      : disk_(&disk), segments_(std::move(segments)) {}

  io::Disk* disk_;
  std::vector<Segment> segments_;
  std::map<BootId, std::string> names_;
};

struct Ending {
  Tick tick = 0;  // The last `ticks_run`.
  std::optional<WallTime> tick_zero;
  bool clean = false;  // It holds an End.
  bool at_rest = false;
  bool torn = false;
  bool cut_short = false;  // Its end is known to be lost.
  Summary summary;
  std::string damage;  // The first that was found, in words.

  // Absent if the wall clock had not been set.
  [[nodiscard]] std::optional<WallTime> time() const { return set_time(tick, tick_zero); }
};

// Reads the whole segment.
Ending read_ending(io::Disk& disk, Segment segment);

// From `next`, the opening of the next segment, or else by reading the whole of this one.
Summary read_summary(io::Disk& disk, const Segment& segment, const Opening& next);

// By its last Anchor. Reads only the end of the first file.
std::optional<WallTime> read_last_tick_zero(io::Disk& disk, const Segment& segment);

// As far as its last intact block. Reads only the end of the first file.
Extent read_reach(io::Disk& disk, const Segment& segment);
// Where a file's last intact block ends, if that is after `from`, where one did. A block that its
// writer has yet to sync does not count, since a power cut could take it back.
Result<std::uint64_t> read_intact_bytes(io::Disk& disk, const std::string& name,
                                        std::uint64_t from = 0);

}  // namespace leash::log
