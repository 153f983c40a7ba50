// Finds the segments that hold a stretch of wall-clock time, without reading the others.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "log/history.h"

namespace leash::log {

// Both ends are in it.
struct Window {
  WallTime from = WallTime::min();
  WallTime to = WallTime::max();

  [[nodiscard]] bool is_all() const { return from == WallTime::min() && to == WallTime::max(); }
};

// What the log has of one boot.
struct BootIndex {
  std::vector<Segment> segments;  // Never empty.
  std::vector<Opening> openings;  // One for each.
  Ending ending;
  bool running = false;         // Its robot has the last segment open.
  std::optional<Tick> restart;  // The first tick that the next boot proves never ran.
  // The log can speak of no tick from this one on. Past its last record, that takes in the plans
  // that could start, and a rest too short to need another record. The next boot cuts it short.
  Tick horizon = 0;
  std::optional<Damage> missing_after;  // Between it and the next boot.

  [[nodiscard]] std::optional<WallTime> begins() const;
  [[nodiscard]] std::optional<WallTime> ends() const;
  // Those that may hold some of `window`, from the one with the robot's last plan before it.
  [[nodiscard]] std::span<const Segment> covering(Window window) const;
};

Result<std::vector<BootIndex>> index_boots(io::Disk& disk);

// The time of the latest record, or 1970 if none has one.
WallTime end_of(std::span<const BootIndex> boots);

}  // namespace leash::log
