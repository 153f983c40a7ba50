// Decides which of a robot's segments go to the archive, and which may be deleted.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "archive/link.h"
#include "log/segment.h"

namespace leash::archive {

// It reads no clock. A segment's age is the running time that the log holds after it, so a wall
// clock that is wrong can never delete a record.
class Custody {
 public:
  // `running` is the boot that is writing to `disk`.
  Custody(io::Disk& disk, BootId running, Duration keep)
      : disk_(disk), running_(running), keep_(keep) {}

  // Copies what is sealed, oldest first, and deletes what is older than `keep`: with an archive,
  // only what it has just confirmed. Blocks. A segment that cannot be read holds up no other.
  Result<> tend(Link* archive);

 private:
  // How many of the oldest are old enough to go.
  std::size_t count_expired(const std::vector<log::Segment>& segments);
  Duration span_of(const log::Segment& segment, const log::Segment& next);
  // False if the trouble is this segment's own. An error if it is the archive's.
  Result<bool> copy(Link& archive, const log::Segment& segment, bool must_confirm);
  Result<> send(Link& archive, const log::Segment& segment, const std::string& sha256);

  io::Disk& disk_;
  BootId running_;
  Duration keep_;
  std::map<std::string, Duration> spans_;
  std::set<std::string> copied_;
  Result<> trouble_;  // The last that did not end the present tend().
};

}  // namespace leash::archive
