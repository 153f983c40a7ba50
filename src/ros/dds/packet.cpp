#include "ros/dds/packet.h"

#include <algorithm>
#include <bit>

namespace leash::ros {
namespace {

// The layout is that of DDSI-RTPS 2.3, section 9.4.
constexpr std::size_t kHeaderBytes = 20;
constexpr std::size_t kPrefixBytes = 12;
constexpr char kHeartbeat = 0x07;
constexpr char kInfoStamp = 0x09;
constexpr char kInfoSource = 0x0c;
constexpr char kData = 0x15;
constexpr char kDataFragment = 0x16;
constexpr int kLittleEndian = 1;
constexpr int kHasQos = 2;
constexpr int kHasData = 4;
constexpr char kWriterWithNoKey = 0x03;
constexpr std::size_t kLastParameter = 1;

std::uint64_t unsigned_in(std::string_view bytes, int flags) {
  std::uint64_t value = 0;
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    const std::size_t at = (flags & kLittleEndian) != 0 ? bytes.size() - 1 - i : i;
    value = value << 8 | static_cast<std::uint8_t>(bytes[at]);
  }
  return value;
}

std::uint64_t number_at(std::string_view body, std::size_t at, int flags) {
  return unsigned_in(body.substr(at, 4), flags) << 32 | unsigned_in(body.substr(at + 4, 4), flags);
}

std::string_view after(std::string_view bytes, std::size_t count) {
  return bytes.substr(std::min(count, bytes.size()));
}

PublisherId id_of(std::string_view prefix, std::string_view entity) {
  std::array<char, sizeof(PublisherId)> guid{};
  prefix.copy(guid.data(), kPrefixBytes);
  entity.copy(&guid[kPrefixBytes], guid.size() - kPrefixBytes);
  return std::bit_cast<PublisherId>(guid);
}

// Seconds, and a fraction in 32 bits, which Cyclone rounds to the nearest nanosecond.
std::int64_t stamp_in(std::string_view body, int flags) {
  constexpr std::int64_t kBillion = 1'000'000'000;
  if (body.size() < 8) return 0;
  const auto seconds = static_cast<std::int32_t>(unsigned_in(body.substr(0, 4), flags));
  const auto fraction = static_cast<std::int64_t>(unsigned_in(body.substr(4, 4), flags));
  return seconds * kBillion + ((fraction * kBillion + (std::int64_t{1} << 31)) >> 32);
}

std::string_view payload_of(std::string_view data, int flags) {
  if ((flags & kHasData) == 0) return {};
  std::string_view rest = after(data, 4 + unsigned_in(data.substr(2, 2), flags));
  for (bool more = (flags & kHasQos) != 0; more && rest.size() >= 4;) {
    more = unsigned_in(rest.substr(0, 2), flags) != kLastParameter;
    rest = after(rest, 4 + (more ? unsigned_in(rest.substr(2, 2), flags) : 0));
  }
  return rest;
}

// Four bytes name the encoding, and up to three at the end are padding. No two of the bridge's
// types can have the same shape.
bool restrains(std::string_view payload) {
  if (payload.size() < 5) return false;
  const int order = static_cast<std::uint8_t>(payload[1]);
  const std::string_view fields = payload.substr(4);
  if (fields.size() <= 4) return fields[0] == 1;
  if (unsigned_in(fields.substr(0, 4), order) + 7 >= fields.size() &&
      unsigned_in(fields.substr(0, 4), order) + 4 <= fields.size()) {
    return fields[4] == 0;
  }
  if (fields.size() < 24) return false;
  // A stamp, a frame's name, a flag and a double, which is zero for no limit.
  const std::size_t value_at = (12 + unsigned_in(fields.substr(8, 4), order) + 1 + 7) / 8 * 8;
  return value_at + 8 == fields.size() && unsigned_in(fields.substr(value_at), order) != 0;
}

}  // namespace

std::vector<Part> parts_of(std::string_view packet) {
  std::vector<Part> parts;
  if (packet.size() < kHeaderBytes || !packet.starts_with("RTPS")) return parts;
  std::string_view source = packet.substr(kHeaderBytes - kPrefixBytes);
  std::int64_t written_ns = 0;
  for (std::string_view rest = after(packet, kHeaderBytes); rest.size() >= 4;) {
    const char kind = rest[0];
    const int flags = static_cast<std::uint8_t>(rest[1]);
    const std::size_t size = unsigned_in(rest.substr(2, 2), flags);
    const bool is_data = kind == kData || kind == kDataFragment;
    // The last may leave its size out.
    const std::string_view body = rest.substr(4, size == 0 && is_data ? rest.size() : size);
    rest = after(rest, 4 + body.size());
    if (kind == kInfoSource) source = after(body, 8);
    if (kind == kInfoStamp) written_ns = stamp_in(body, flags);
    if (kind == kHeartbeat && body.size() >= 24 && body[7] == kWriterWithNoKey) {
      parts.push_back({.from = id_of(source, body.substr(4)),
                       .number = number_at(body, 16, flags),
                       .is_heartbeat = true});
    }
    if (is_data && body.size() >= 20 && body[11] == kWriterWithNoKey) {
      parts.push_back({id_of(source, body.substr(8)), number_at(body, 12, flags), written_ns,
                       kind == kData && restrains(payload_of(body, flags))});
    }
  }
  return parts;
}

}  // namespace leash::ros
