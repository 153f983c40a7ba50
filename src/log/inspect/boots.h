// Finds the segments that hold a stretch of wall-clock time, without reading the others.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "log/history.h"

namespace leash::log {

// Both ends are in it.
struct Window {
  WallTime from = WallTime::min();
  WallTime to = WallTime::max();

  [[nodiscard]] bool is_all() const { return from == WallTime::min() && to == WallTime::max(); }
  [[nodiscard]] bool overlaps(Window other) const { return from <= other.to && to >= other.from; }
};

// Absent if the log no longer says.
using When = std::optional<WallTime>;

// What the log has of one boot.
struct BootIndex {
  std::vector<Segment> segments;  // Never empty.
  std::vector<Opening> openings;  // One for each.
  Ending ending;                  // `cut_short` if the boot may go on in what is not here.
  bool running = false;           // Its robot has the last segment open.
  std::optional<Tick> restart;    // The first tick that the next boot proves never ran.
  // The log can speak of no tick from this one on. Past its last record, that takes in the plans
  // that could start, and a rest too short to need another record. The next boot cuts it short.
  Tick horizon = 0;
  std::optional<Damage> missing_after;  // Between it and the next boot.
  Window between;        // From the end of the last boot that has a time to the start of the next.
  bool vouched = false;  // A later boot noted where the records before it ended.
  bool ends_archive = false;  // It is the last of an archive, however it came there.
  bool ends_copy = false;     // It is the last of a copy, and had not exited.
  bool ends_disk = false;     // The next boot here did not begin on the folder that it left.
  // What covering() has had to read.
  mutable std::map<std::size_t, Summary> summaries;

  // The wall clock at tick 0, by the first anchor that is left from that segment on.
  [[nodiscard]] When first_clock(std::size_t segment) const;
  [[nodiscard]] When begins() const;
  [[nodiscard]] When ends() const;
  // This is an archive or a copy, and lacks what the robot wrote next.
  [[nodiscard]] bool goes_on_elsewhere() const;
  [[nodiscard]] bool was_restored() const { return segments.back().sequel == Sequel::kRestored; }
  // Those that may hold some of `window`, from the one with the robot's last plan before it, to the
  // one whose opening shows whether they are whole.
  [[nodiscard]] std::span<const Segment> covering(io::Disk& disk, Window window) const;
};

Result<std::vector<BootIndex>> index_boots(io::Disk& disk);

// For one that goes_on_elsewhere(), ends_archive or ends_copy.
std::string describe_unsent(const BootIndex& boot);

// For one that was_restored().
std::string describe_restore(When ends);

// What lies in `window`, outside the boots' segments.
struct Gaps {
  std::vector<Damage> missing;
  std::vector<std::string> unknown;  // No damage, and yet not in this folder. A sentence each.
};
// An open end of the window asks only for as much as there is.
Gaps gaps_in(io::Disk& disk, std::span<const BootIndex> boots, Window window);

// The time of the latest record, or 1970 if none has one.
WallTime end_of(std::span<const BootIndex> boots);

}  // namespace leash::log
