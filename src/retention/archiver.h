// Decides which of a robot's segments go to the archive, and which may be deleted.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "log/segment.h"
#include "retention/ages.h"
#include "retention/link.h"
#include "retention/rota.h"

namespace leash::retention {

class Archiver {
 public:
  // `running` is the boot that is writing to `disk`. Given `robot`, it sends no other's segments.
  Archiver(io::Disk& disk, BootId running, Duration keep, std::string robot = {})
      : disk_(disk),
        running_(running),
        keep_(keep),
        robot_(std::move(robot)),
        ages_(disk, running),
        rota_(running) {}

  // Copies what is sealed, oldest first, and deletes what is older than `keep`: with an archive,
  // only what it has just confirmed, and younger ones too while the disk has under kRoomWanted.
  // Blocks. A segment that cannot be read holds up no other. Before and after, it sends what is new
  // in the open segment, which counts as sealed if `log_has_ended` and its writer has closed it.
  // After a new segment, and at the end, it checks its copies. If the archive has lost one, it
  // offers all again. Once `go_on` says no, it sends only the last sealed segment and the open one.
  Result<> run(
      ArchiveLink* archive, bool log_has_ended = false,
      const std::function<bool()>& go_on = [] { return true; });

  // Whether the last run() left segments unsent for that.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }

  // Whether the last run() failed because the log had ended, but its writer had not closed it.
  [[nodiscard]] bool awaits_seal() const { return awaits_seal_; }
  // Of driving, until the disk is full. At the rate of the last sealed segment, or the usual.
  [[nodiscard]] double hours_left();
  // How many segments have gone before their time.
  [[nodiscard]] std::uint64_t deleted_early() const { return deleted_early_; }
  // How often it has compared its segments with the archive's.
  [[nodiscard]] std::uint64_t checks() const { return checks_; }
  // How often the archive has been found to have lost or damaged some.
  [[nodiscard]] std::uint64_t losses() const { return losses_; }

  // More than the 48 hours at which alerts fire, so that they fire only if the archive is failing.
  static constexpr std::chrono::hours kRoomWanted{72};

 private:
  // One must stay if the bucket lacks it, or if it has a bad sector, which may yet be read.
  enum class Copy : std::uint8_t { kSkipped, kMustStay, kHeld };

  Result<> copy_and_delete(ArchiveLink* archive, bool log_has_ended,
                           const std::function<bool()>& go_on);
  // Asks for all copies by size, and if a check is due, for a few by checksum.
  Result<> check(ArchiveLink& archive);
  // Skipped if the trouble is this segment's own. An error if it is the archive's.
  Result<Copy> copy(ArchiveLink& archive, const io::FileInfo& segment, bool must_confirm);
  // Brings the archive's copy of the open segment up to `bytes`. Only the archive's trouble fails
  // it.
  Result<> send_parts(ArchiveLink& archive, std::uint64_t bytes);
  bool has_unsent_blocks();
  Result<> send_open(ArchiveLink& archive, const std::string& name);
  Copy skip(const std::string& name, const Error& why);

  io::Disk& disk_;
  BootId running_;
  Duration keep_;
  std::string robot_;
  Ages ages_;
  std::set<std::string> copied_;  // It spares asking, and never permits a deletion.
  struct Open {
    std::string name;
    std::uint64_t intact = 0;  // Its bytes that are known to be whole blocks.
    std::uint64_t sent = 0;
    bool unwanted = false;  // The archive takes only sealed segments.
  };
  Open open_;
  Rota rota_;
  std::set<std::string> just_read_back_;  // By the archive, in the present run().
  bool awaits_seal_ = false;
  bool awaits_bucket_ = false;  // Then this run() asks to delete no more.
  bool has_backlog_ = false;
  bool question_is_due_ = false;
  bool check_is_due_ = false;
  std::uint64_t checks_ = 0;
  bool trusts_sizes_ = true;
  std::uint64_t losses_ = 0;
  std::uint64_t last_bytes_ = 0;
  Duration last_span_{};
  std::uint64_t deleted_early_ = 0;
  Result<> trouble_;  // The last that did not end the present run().
};

}  // namespace leash::retention
