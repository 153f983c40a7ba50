// Appends one boot's batches to a robot's log.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"
#include "io/disk/disk.h"
#include "log/record.pb.h"

namespace leash::log {

// One thread at a time uses a Writer. It reads no clock: a segment's age is counted in ticks.
class Writer {
 public:
  // Touches nothing until the first append.
  explicit Writer(io::Disk& disk) : disk_(disk) {}

  // Blocks until `batch` is durable. The first batch begins with the Boot record. After a failure,
  // the next batch must begin with the same records, and may add more.
  Result<> append(Batch batch);

  [[nodiscard]] std::uint64_t bytes_written() const { return bytes_written_; }

 private:
  io::Disk& disk_;
  std::uint64_t bytes_written_ = 0;
};

}  // namespace leash::log
