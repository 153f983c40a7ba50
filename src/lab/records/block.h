// A record file is a run of blocks. A block is this header, a robot's name (empty for the host's
// own records) and an Encoder's bytes. Because each block is about one robot, the audit can read a
// run of any size one robot at a time.
#pragma once

#include <isa-l/crc.h>

#include <bit>
#include <cstdint>
#include <string_view>

namespace leash::records {

static_assert(std::endian::native == std::endian::little);

struct BlockHeader {
  std::uint32_t name_bytes = 0;
  std::uint32_t record_bytes = 0;
  std::uint32_t body_checksum = 0;    // Of the name and the records.
  std::uint32_t header_checksum = 0;  // Tells a damaged length from a write cut short by a kill.
};

inline std::uint32_t checksum(std::string_view bytes) {
  constexpr std::uint32_t kFormat = 1;
  return crc32_gzip_refl(kFormat, reinterpret_cast<const unsigned char*>(bytes.data()),
                         bytes.size());
}

inline std::uint32_t checksum(const BlockHeader& header) {
  return checksum({reinterpret_cast<const char*>(&header), offsetof(BlockHeader, header_checksum)});
}

}  // namespace leash::records
