#include "log/block.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <utility>

#include "base/try.h"
#include "log/segment.h"

namespace leash::log {
namespace {

// Many callers want only a file's first block.
constexpr std::size_t kFirstReadBytes = 4 * 1024;
constexpr std::size_t kReadBytes = 64 * 1024;
constexpr std::size_t kChecksumBytes = 4;
constexpr std::size_t kLongestRun = 254;

std::string checksum(std::string_view payload) {
  boost::endian::little_uint32_buf_t crc(
      crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(payload.data()), payload.size()));
  return {reinterpret_cast<const char*>(crc.data()), kChecksumBytes};
}

// Consistent overhead byte stuffing: each run of other bytes follows its length plus one, and
// stands for itself and a zero. The longest run, and the last, stand for themselves alone.
void stuff(std::string_view bytes, std::string& out) {
  while (true) {
    const std::size_t run =
        std::min({bytes.substr(0, kLongestRun).find('\0'), bytes.size(), kLongestRun});
    out += static_cast<char>(run + 1);
    out += bytes.substr(0, run);
    if (run == bytes.size()) return;
    bytes.remove_prefix(run == kLongestRun ? run : run + 1);
  }
}

bool unstuff(std::string_view bytes, std::string& out) {
  while (!bytes.empty()) {
    const std::size_t run = static_cast<unsigned char>(bytes.front()) - 1;
    if (run >= bytes.size()) return false;
    out += bytes.substr(1, run);
    bytes.remove_prefix(run + 1);
    if (run < kLongestRun && !bytes.empty()) out += '\0';
  }
  return true;
}

std::optional<std::string_view> decode(std::string_view stuffed, std::string& storage) {
  storage.clear();
  if (!unstuff(stuffed, storage) || storage.size() <= kChecksumBytes) return std::nullopt;
  const std::string_view payload(storage.data(), storage.size() - kChecksumBytes);
  if (!storage.ends_with(checksum(payload))) return std::nullopt;
  return payload;
}

}  // namespace

std::string encode_block(std::string_view payload) {
  // Strings that grew by doubling made the heap grow and shrink again for every image.
  std::string checked;
  checked.reserve(payload.size() + kChecksumBytes);
  checked.append(payload).append(checksum(payload));
  std::string block(1, '\0');
  block.reserve(checked.size() + checked.size() / kLongestRun + 3);
  stuff(checked, block);
  block += '\0';
  return block;
}

BlockScanner::BlockScanner(io::Disk& disk, std::string name, std::uint64_t offset)
    : disk_(disk), name_(std::move(name)), offset_(offset) {}

Result<std::optional<Block>> BlockScanner::next() {
  while (true) {
    const std::size_t zeros = std::min(unread_.find_first_not_of('\0'), unread_.size());
    unread_.remove_prefix(zeros);
    offset_ += zeros;
    if (unread_.empty() && at_end_) {
      if (bad_sector_) return tl::unexpected(*bad_sector_);
      return std::nullopt;
    }
    const std::string_view stuffed = unread_.substr(0, unread_.find('\0'));
    if (stuffed.size() < unread_.size() || at_end_ || stuffed.size() > kMaxBlockBytes) {
      unread_.remove_prefix(stuffed.size());
      offset_ += stuffed.size();
      const Block block{offset_ - stuffed.size(), stuffed.size(), decode(stuffed, decoded_)};
      if (block.payload && block.offset > bad_offset_) bad_sector_.reset();
      return block;
    }
    const std::size_t wanted =
        std::max(buffer_.empty() ? kFirstReadBytes : kReadBytes, unread_.size());
    const Salvaged more = TRY(salvage(disk_, name_, offset_ + unread_.size(), wanted));
    if (more.bad_sector) {
      bad_sector_ = more.bad_sector;
      bad_offset_ = more.bad_offset;
    }
    at_end_ = more.bytes.size() < wanted;
    buffer_ = std::string(unread_) + more.bytes;
    unread_ = buffer_;
  }
}

}  // namespace leash::log
