// Decides which of a robot's segments go to the archive, and which may be deleted.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "log/segment.h"
#include "retention/link.h"

namespace leash::retention {

// It reads no clock. A segment's age is the running time that the log holds after it, so a wall
// clock that is wrong can never delete a record.
class Archiver {
 public:
  // `running` is the boot that is writing to `disk`.
  Archiver(io::Disk& disk, BootId running, Duration keep)
      : disk_(disk), running_(running), keep_(keep) {}

  // Copies what is sealed, oldest first, and deletes what is older than `keep`: with an archive,
  // only what it has just confirmed, and younger ones too while the disk has under kRoomWanted.
  // Blocks. A segment that cannot be read holds up no other.
  Result<> run(ArchiveLink* archive);

  // Of driving, until the disk is full. At the rate of the last sealed segment, or the usual.
  [[nodiscard]] double hours_left();
  // How many segments have gone before their time.
  [[nodiscard]] std::uint64_t deleted_early() const { return deleted_early_; }

  // More than the 48 hours at which alerts fire, so that they fire only if the archive is failing.
  static constexpr std::chrono::hours kRoomWanted{72};

 private:
  // How many of the oldest are old enough to go.
  std::size_t count_expired(const std::vector<log::Segment>& segments);
  Duration span_of(const log::Segment& segment, const log::Segment& next);
  // False if the trouble is this segment's own. An error if it is the archive's.
  Result<bool> copy(ArchiveLink& archive, const log::Segment& segment, bool must_confirm);

  io::Disk& disk_;
  BootId running_;
  Duration keep_;
  std::map<std::string, Duration> spans_;
  std::set<std::string> copied_;
  std::uint64_t last_bytes_ = 0;
  Duration last_span_{};
  std::uint64_t deleted_early_ = 0;
  Result<> trouble_;  // The last that did not end the present run().
};

}  // namespace leash::retention
