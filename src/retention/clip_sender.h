// Sends a robot's clips to its archive. One takes minutes, so it is spread over many calls.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "log/images/clips.h"
#include "retention/link.h"

namespace leash::retention {

class ClipSender {
 public:
  explicit ClipSender(io::Disk& disk) : disk_(disk) {}

  // Sends the closed files that the archive lacks, oldest first, while `go_on` says so. Blocks.
  // True if some is left to send. A file that cannot be read holds up no other.
  Result<bool> run(ArchiveLink& archive, const std::function<bool()>& go_on);

 private:
  // True once there is no more to do for it.
  Result<bool> send_next_part(ArchiveLink& archive, const log::ClipFile& clip);

  io::Disk& disk_;
  std::set<std::string> settled_;
  Offer offer_;  // Of the file that is under way.
  std::uint64_t sent_ = 0;
};

}  // namespace leash::retention
