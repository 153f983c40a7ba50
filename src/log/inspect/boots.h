// Finds the segments that hold a stretch of wall-clock time, without reading the others.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "log/read/history.h"

namespace leash::log {

// Anchors disagree by up to 50 ms without any step, which must not make a time vanish or double.
inline constexpr Tick kAnchorSlack = 3;

// Both ends are in it.
struct Window {
  WallTime from = WallTime::min();
  WallTime to = WallTime::max();

  bool operator==(const Window&) const = default;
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
  bool running = false;           // Its robot has the last segment open. No verdict rests on it.
  std::optional<Tick> restart;    // The first tick that the next boot proves never ran.
  // The log can speak of no tick from this one on. Past its last record, that takes in the plans
  // that could start, and a rest too short to need another record. The next boot cuts it short.
  Tick horizon = 0;
  std::optional<Damage> missing_after;  // Between it and the next boot.
  Window between;  // From the end of the last boot that has a time to the start of the next.
  // What covering() has had to read.
  mutable std::map<std::size_t, Summary> summaries;

  // The wall clock at tick 0, by the first anchor that is left from that segment on.
  [[nodiscard]] When first_clock(std::size_t segment) const;
  [[nodiscard]] When begins() const;
  [[nodiscard]] When ends() const;
  // Those that may hold some of `window`, from the one with the robot's last plan before it, to the
  // one whose opening shows whether they are whole.
  [[nodiscard]] std::span<const Segment> covering(io::Disk& disk, Window window) const;
};

Result<std::vector<BootIndex>> index_boots(io::Disk& disk);

// The segments that are missing from between the boots, and may have held some of `window`.
std::vector<Damage> missing_in(std::span<const BootIndex> boots, Window window);

// The end of the newest boot whose clock was set, or else the latest end of any. 1970 if none has
// one.
WallTime end_of(std::span<const BootIndex> boots);

}  // namespace leash::log
