// The intact batches of one file.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "log/block.h"
#include "log/record.pb.h"

namespace leash::log {

// Steps over whatever is damaged, and says how much that was.
class BatchScanner {
 public:
  // `offset` is where a block ended, or 0.
  BatchScanner(io::Disk& disk, std::string name, std::uint64_t offset);
  BatchScanner(const BatchScanner&) = delete;

  // Moves to the next batch. False at the file's end, or if it cannot be read.
  bool next();

  [[nodiscard]] bool has_batch() const { return has_batch_; }
  [[nodiscard]] const Batch& batch() const { return batch_; }
  // A sentence, if there was damage between the last batch and this one.
  [[nodiscard]] const std::string& damage() const { return damage_; }
  // Where the last intact block ends.
  [[nodiscard]] std::uint64_t offset() const { return offset_; }
  // Once next() is false: what lay after that block, and why the file could not be read.
  [[nodiscard]] std::uint64_t unreadable_bytes() const { return unreadable_bytes_; }
  [[nodiscard]] const std::optional<Error>& error() const { return error_; }
  [[nodiscard]] const std::string& name() const { return name_; }

 private:
  io::Disk& disk_;
  std::string name_;
  std::uint64_t offset_;
  std::optional<BlockScanner> blocks_;
  bool has_batch_ = false;
  Batch batch_;
  std::string damage_;
  std::uint64_t unreadable_bytes_ = 0;
  std::optional<Error> error_;
};

}  // namespace leash::log
