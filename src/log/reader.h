// Reads a robot's log, boot after boot, holding one batch at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "guard/units.h"
#include "io/disk/disk.h"
#include "log/record.pb.h"
#include "log/segment.h"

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
  // A segment ends in an unreadable block, as it may after a power cut or a failed write.
  virtual void on_torn_tail(const std::string& /*segment*/, std::uint64_t /*bytes*/) {}
};

class Reader {
 public:
  Reader(io::Disk& disk, Visitor& visitor) : disk_(disk), visitor_(visitor) {}

  // Reads all that has been written since the last call. Fails only if the folder cannot be
  // listed, or was written by a later release.
  Result<> read_on();
  // Reads only these, which are neighbours in list_history().
  Result<> read(std::span<const Segment> segments);

 private:
  Result<> read_segment();
  void take(const Batch& batch);
  void take_recap(const Batch& batch);
  void report(std::string what, bool records_lost = false);

  io::Disk& disk_;
  Visitor& visitor_;
  Segment segment_;
  std::uint64_t offset_ = 0;  // The end of the segment's last intact block.
  std::optional<BootId> boot_;
  std::uint64_t next_record_ = 0;
  Tick ticks_run_ = 0;
};

// The batches that open a segment. Fewer, if the segment ends or is unreadable before then.
std::vector<Batch> first_batches(io::Disk& disk, const Segment& segment, std::size_t count);

}  // namespace leash::log
