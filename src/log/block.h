// A block is one checksummed payload in a file. It holds no zero byte and has one on each side, so
// a reader finds the next block after any damage, and no text inside a block can pose as one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "io/disk/disk.h"

namespace leash::log {

inline constexpr std::size_t kMaxBlockBytes = 16 << 20;

std::string encode_block(std::string_view payload);

struct Block {
  std::uint64_t offset = 0;  // In the file.
  std::uint64_t bytes = 0;
  std::optional<std::string_view> payload;  // Absent if damaged. Valid until the next call.
};

// Gives a file's blocks one by one.
class BlockScanner {
 public:
  BlockScanner(io::Disk& disk, std::string name, std::uint64_t offset);

  // Nothing at the end of the file. A bad sector is a gap between blocks. If no intact block
  // follows it, the end is an error, since the gap would pass for a torn tail.
  Result<std::optional<Block>> next();

 private:
  io::Disk& disk_;
  std::string name_;
  std::uint64_t offset_;  // Of `unread_` in the file.
  std::string buffer_;
  std::string_view unread_;
  bool at_end_ = false;
  std::string decoded_;
  std::optional<Error> bad_sector_;
  std::uint64_t bad_offset_ = 0;
};

}  // namespace leash::log
