// Reads a robot's log, boot after boot, holding one batch at a time. Where a segment has several
// files, each batch comes from one that has it intact.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/disk/disk.h"
#include "log/batches.h"
#include "log/record.pb.h"
#include "log/segment.h"
#include "units/units.h"

namespace leash::log {

// Something that should be in the log and is not.
struct Damage {
  std::string segment;  // Or the boot, if no one segment is at fault.
  std::string what;     // A sentence for the operator.
  bool records_lost = false;
};

class Visitor {
 public:
  virtual ~Visitor() = default;

  // Each intact record once, in order. A boot's first is its Boot, which holds nothing but the id
  // if every copy was damaged.
  virtual void on_record(const Record& /*record*/) {}
  // After each batch: see Batch.ticks_run.
  virtual void on_ticks_run(Tick /*ticks_run*/) {}
  virtual void on_damage(const Damage& /*damage*/) {}
  // Records may be missing, and nothing in the folder shows whether they are.
  virtual void on_unknown(const std::string& /*what*/) {}
  // A segment ends in an unreadable block, as it may after a power cut or a failed write.
  virtual void on_torn_tail(const std::string& /*segment*/, std::uint64_t /*bytes*/) {}
  // The boot goes on, or may, in records that are not given.
  virtual void on_cut_short() {}
  // It was deleted as the folder's oldest after the listing, which is no damage.
  virtual void on_deleted(const std::string& /*segment*/) {}
};

class Reader {
 public:
  Reader(io::Disk& disk, Visitor& visitor) : disk_(disk), visitor_(visitor) {}

  // Reads all that has been written since the last call. Fails only if the folder cannot be
  // listed, or was written by a later release.
  Result<> read_on();
  // The same, given what list_history() says now. A first call leaves out the `skipped` oldest.
  Result<> read_on(std::span<const Segment> history, std::size_t skipped = 0);
  // Reads only these, which are neighbours in list_history().
  Result<> read(std::span<const Segment> segments);

 private:
  using Copies = std::deque<BatchScanner>;

  void begin(const Segment& segment);
  // False if it has been deleted on purpose.
  Result<bool> read_copies();
  void check_tails(const Copies& copies, const std::vector<bool>& had_last);
  bool was_deleted();
  void check_end();
  void enter_boot(const Batch& batch);
  void take(const Batch& batch);
  void report_loss(std::uint64_t until_record, Tick until_tick, std::string_view advice = {});
  void report(std::string what, bool records_lost = false);

  io::Disk& disk_;
  Visitor& visitor_;
  Segment segment_;
  std::map<std::string, std::uint64_t> offsets_;  // The end of each copy's last intact block.
  std::string previous_file_;                     // Of the last segment that was there.
  std::string told_end_of_;                       // The last whose end was found to be lost.
  std::set<std::string> listed_;                  // By the last read_on().
  bool may_begin_late_ = true;                    // Old segments are deleted on purpose.
  std::optional<BootId> boot_;
  std::uint64_t next_record_ = 0;
  Tick ticks_run_ = 0;
  bool ended_ = false;
};

}  // namespace leash::log
