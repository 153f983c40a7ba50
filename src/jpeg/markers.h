// Finds a JPEG's markers as decoders do: whatever lies between them is passed over.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace leash::jpeg {

enum Marker : std::uint8_t {
  kNoMarker = 0x00,  // The bytes have ended.
  kBaselineFrame = 0xc0,
  kExtendedFrame = 0xc1,
  kProgressiveFrame = 0xc2,
  kHuffmanTables = 0xc4,
  kArithmeticFrame = 0xc9,
  kArithmeticProgressiveFrame = 0xca,
  kFirstRestart = 0xd0,
  kLastRestart = 0xd7,
  kStartOfImage = 0xd8,
  kEndOfImage = 0xd9,
  kStartOfScan = 0xda,
  kQuantisationTables = 0xdb,
  kRestartInterval = 0xdd,
  kExif = 0xe1,
};

constexpr bool is_restart(Marker marker) {
  return marker >= kFirstRestart && marker <= kLastRestart;
}

// Bytes past the end read as zero.
constexpr int byte_at(std::string_view bytes, std::size_t at) {
  return at < bytes.size() ? static_cast<std::uint8_t>(bytes[at]) : 0;
}
constexpr int word_at(std::string_view bytes, std::size_t at) {
  return byte_at(bytes, at) << 8 | byte_at(bytes, at + 1);
}

// What lies before the next marker, and that marker.
struct Stretch {
  std::string_view data;
  Marker marker = kNoMarker;
};

// Each of these removes what it returns from the front of `rest`.
constexpr Stretch take_stretch(std::string_view& rest) {
  Stretch stretch{rest};
  std::size_t end = rest.size();
  for (std::size_t at = rest.find('\xff'); at != std::string_view::npos;) {
    const std::size_t code = rest.find_first_not_of('\xff', at);
    if (code == std::string_view::npos || rest[code] != '\0') {
      stretch = {rest.substr(0, at), static_cast<Marker>(byte_at(rest, code))};
      if (stretch.marker != kNoMarker) end = code + 1;
      break;
    }
    at = rest.find('\xff', code);
  }
  rest.remove_prefix(end);
  return stretch;
}

// The body of the segment whose marker was just taken, or as much of it as there is.
constexpr std::string_view take_segment(std::string_view& rest) {
  const auto length = static_cast<std::size_t>(word_at(rest, 0));
  rest.remove_prefix(rest.size() < 2 ? rest.size() : 2);
  const std::string_view body = rest.substr(0, length < 2 ? 0 : length - 2);
  rest.remove_prefix(body.size());
  return body;
}

}  // namespace leash::jpeg
