// Sends a robot's clips to its archive. One takes minutes, so it is spread over many calls.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "log/images/clips.h"
#include "retention/link.h"
#include "retention/rota.h"

namespace leash::retention {

class ClipSender {
 public:
  // How far the archive is made to show that it still has what it took. Each includes the last.
  enum class Check : std::uint8_t { kNone, kSizes, kOneChecksum, kAllChecksums };

  // Given `robot`, it sends only the clips that are known to be that one's.
  explicit ClipSender(io::Disk& disk, BootId running = {}, std::string robot = {})
      : disk_(disk), robot_(std::move(robot)), rota_(running) {}

  // For the next run() that reaches the archive.
  void ask_for(Check check) { due_ = std::max(due_, check); }
  // Sends the closed files that the archive lacks, oldest first, while `go_on` says so. Blocks.
  // True if some is left to send. A file that cannot be read holds up no other, and is tried again
  // at the next check.
  Result<bool> run(ArchiveLink& archive, const std::function<bool()>& go_on);
  // Counts those that were deleted before the archive was known to have them. Call it between runs.
  std::uint32_t count_unarchived();
  // The archive has each file before this number that it can get.
  [[nodiscard]] std::uint64_t wanted_from() const;
  // How many the archive has been found to have lost or damaged.
  [[nodiscard]] std::uint64_t losses() const { return losses_; }

 private:
  // Only a new one is taken to be in the archive by its size alone.
  enum class State : std::uint8_t { kNew, kWanted, kHeld, kDoubted, kSkipped, kNotInBucket };

  Result<> check(ArchiveLink& archive, std::span<const log::ClipFile> clips);
  Result<> check_owner(const log::ClipFile& clip);
  Result<> take_step(ArchiveLink& archive, const log::ClipFile& clip, State& state);

  io::Disk& disk_;
  std::string robot_;
  Rota rota_;
  std::map<std::string, State> states_;
  Check due_ = Check::kNone;
  std::uint64_t losses_ = 0;
  std::uint32_t unarchived_ = 0;
  Request offer_;  // Of the file that is under way.
  std::uint64_t sent_ = 0;
};

}  // namespace leash::retention
