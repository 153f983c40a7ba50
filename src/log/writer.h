// Appends one boot's batches to a robot's log.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/result.h"
#include "io/disk/disk.h"
#include "log/recap.h"
#include "log/record.pb.h"
#include "log/segment.h"
#include "units/units.h"

namespace leash::log {

// A segment is sealed at about this size or age.
inline constexpr std::uint64_t kSegmentBytes = 4 << 20;
inline constexpr Tick kSegmentTicks = 10min / kTickPeriod;

// One thread at a time uses a Writer. It reads no clock: a segment's age is counted in ticks.
class Writer {
 public:
  // Touches nothing until the first append. See Recap.kernel_boot.
  explicit Writer(io::Disk& disk, const std::string& kernel_boot = {}) : disk_(disk) {
    of_boot_.set_kernel_boot(kernel_boot);
  }

  // Blocks until `batch` is durable. The first batch begins with the Boot record. After a failure,
  // the next batch must begin with the same records, and may add more.
  Result<> append(Batch batch);

  [[nodiscard]] std::uint64_t bytes_written() const { return bytes_written_; }

 private:
  [[nodiscard]] bool should_seal_before(const Batch& batch) const;
  Result<> find_place();
  void note_extent(std::span<const Segment> segments);
  void heed_mark(std::span<const Segment> segments);
  Result<> open_segment(const Batch& first);
  Result<> write(const Batch& batch);

  io::Disk& disk_;
  BootId boot_{};
  Recap of_boot_;  // What each of its recaps says.
  std::uint64_t records_ = 0;
  Tick ticks_run_ = 0;
  RecapKeeper in_force_;
  std::uint64_t bytes_written_ = 0;

  std::unique_ptr<io::File> segment_;
  std::uint64_t next_number_ = 0;  // 0: the folder has not been listed yet.
  std::uint64_t segment_bytes_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  Tick segment_opened_ = 0;
  std::uint32_t segment_format_ = 0;
  Summary summary_;               // Of the last segment in which a batch became durable.
  std::string unproven_segment_;  // The newest, until a batch has become durable in it.
};

}  // namespace leash::log
