// A log is a folder of segments. Each holds a part of one boot. All but the newest are sealed:
// they never change again.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "guard/units.h"
#include "io/disk/disk.h"

namespace leash::log {

inline constexpr std::uint32_t kFormat = 2;

// Where its boot's next segment is.
enum class Sequel : std::uint8_t {
  kNone,       // Nothing shows that there is one.
  kNext,       // It is the next in the folder.
  kMissing,    // There may be one, in the gap that follows.
  kElsewhere,  // This is an archive, and the robot may have one.
  kNeverCame,  // The robot wrote on, but what it sent next came from another disk.
  kUncopied,   // This is a copy of the open segment, and the robot wrote on while it was taken.
  kRestored,   // The next boot began on a copy of it, and the robot may have run on the original.
};

// One file, or from list_history() all the files of one boot and number.
struct Segment {
  std::string name;
  std::uint64_t number = 0;  // Rises by one in a folder, across boots.
  BootId boot{};
  std::uint64_t bytes = 0;

  // Only list_history() sets the rest.
  std::vector<io::FileInfo> copies;  // The other files.
  std::string missing_after;         // A sentence, if there is a gap.
  Sequel sequel = Sequel::kNone;
  // It is known to have reached this far, from the next boot, the mark or an archive's manifest.
  std::uint64_t least_records = 0;
  Tick least_ticks_run = 0;
  // Only the mark says so, and this is a copy, which may have been taken before the mark.
  bool copied_while_marked = false;
  bool follows_deleted = false;  // On the oldest: older ones were deleted on purpose.
  std::vector<BootId> follows;   // On a boot's first: those that are known to have come before it.

  [[nodiscard]] std::vector<io::FileInfo> files() const;
  // As the last of its boot. A copy may be whole, so it keeps its candidates.
  [[nodiscard]] bool may_go_on() const {
    return sequel != Sequel::kNone && sequel != Sequel::kRestored;
  }
  [[nodiscard]] bool is(const Segment& other) const {
    return boot == other.boot && number == other.number;
  }
};

// Like 0000000012-3f9a0c51d2e8b674.leashlog. An archive that is given two different files of one
// name keeps both, and tells the second by a `variant` before the extension.
std::string segment_name(std::uint64_t number, BootId boot, std::string_view variant = {});
std::optional<Segment> parse_segment(const io::FileInfo& file);

// By number, with each boot's together. Other files are left out. After a restore or a new disk
// that is not the order of time, which list_history() gives.
Result<std::vector<Segment>> list_segments(io::Disk& disk);

}  // namespace leash::log
