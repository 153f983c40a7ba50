// How long a robot is proved to have run since each of its segments.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "log/segment.h"

namespace leash::retention {

// It reads no clock, so one that is wrong can never delete a record. Running counts only if the log
// shows that it came later, which a higher number does not: a restored folder has those too.
class Ages {
 public:
  // `running` is the boot that is writing to `disk`.
  Ages(io::Disk& disk, BootId running) : disk_(disk), running_(running) {}

  // How many of the first in `history` are all at least that old. The last is still open.
  std::size_t count_older_than(Duration age, std::span<const log::Segment> history);
  // The running in `segment`, which leaves out freezes and suspends.
  Duration span_of(const log::Segment& segment, const log::Segment& next);

 private:
  struct Known {
    std::optional<Duration> span;
    // The running boot's open segment when this one was first seen. Those after it are later.
    std::optional<std::uint64_t> seen_during;
  };

  io::Disk& disk_;
  BootId running_;
  std::map<std::string, Known> known_;
};

}  // namespace leash::retention
