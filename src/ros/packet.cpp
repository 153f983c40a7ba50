#include "ros/packet.h"

#include <algorithm>
#include <bit>

namespace leash::ros {
namespace {

// The layout is that of DDSI-RTPS 2.3, section 9.4.
constexpr std::size_t kHeaderBytes = 20;
constexpr std::size_t kPrefixBytes = 12;
constexpr char kInfoSource = 0x0c;
constexpr char kData = 0x15;
constexpr int kLittleEndian = 1;
constexpr int kHasQos = 2;
constexpr int kHasData = 4;
constexpr char kWriterWithNoKey = 0x03;
constexpr std::size_t kLastParameter = 1;

std::size_t short_at(std::string_view bytes, std::size_t at, int flags) {
  const std::size_t first = static_cast<std::uint8_t>(bytes[at]);
  const std::size_t second = static_cast<std::uint8_t>(bytes[at + 1]);
  return (flags & kLittleEndian) != 0 ? second << 8 | first : first << 8 | second;
}

std::string_view after(std::string_view bytes, std::size_t count) {
  return bytes.substr(std::min(count, bytes.size()));
}

bool is_true(std::string_view data, int flags) {
  if (data.size() < 20 || (flags & kHasData) == 0 || data[11] != kWriterWithNoKey) return false;
  std::string_view rest = after(data, 4 + short_at(data, 2, flags));
  for (bool more = (flags & kHasQos) != 0; more && rest.size() >= 4;) {
    more = short_at(rest, 0, flags) != kLastParameter;
    rest = after(rest, 4 + (more ? short_at(rest, 2, flags) : 0));
  }
  // Four bytes name the encoding, and up to three are padding. Even an empty string is longer.
  return rest.size() >= 5 && rest.size() <= 8 && rest[4] == 1;
}

}  // namespace

std::vector<PublisherId> trues_in(std::string_view packet) {
  std::vector<PublisherId> publishers;
  if (packet.size() < kHeaderBytes || !packet.starts_with("RTPS")) return publishers;
  std::array<char, sizeof(PublisherId)> guid{};
  packet.copy(guid.data(), kPrefixBytes, kHeaderBytes - kPrefixBytes);
  for (std::string_view rest = after(packet, kHeaderBytes); rest.size() >= 4;) {
    const char kind = rest[0];
    const int flags = static_cast<std::uint8_t>(rest[1]);
    const std::size_t size = short_at(rest, 2, flags);
    // The last may leave its size out.
    const std::string_view body = rest.substr(4, size == 0 && kind == kData ? rest.size() : size);
    rest = after(rest, 4 + body.size());
    if (kind == kInfoSource) after(body, 8).copy(guid.data(), kPrefixBytes);
    if (kind != kData || !is_true(body, flags)) continue;
    body.copy(&guid[kPrefixBytes], guid.size() - kPrefixBytes, 8);
    publishers.push_back(std::bit_cast<PublisherId>(guid));
  }
  return publishers;
}

}  // namespace leash::ros
