// Who sent a message, when, and how it came.
#pragma once

#include <fmt/format.h>
#include <netinet/in.h>

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>

#include "units/units.h"

namespace leash::ros {

// A reader hears every writer that offers at least this much.
enum class QosLevel : std::uint8_t { kBestEffort, kReliable, kLatched };

// Its GUID, which it keeps for life, whatever becomes of the bridge. No publisher has the zero.
using PublisherId = std::array<std::uint64_t, 2>;

// The part of a GUID that all of one node's publishers share.
inline PublisherId node_of(PublisherId id) {
  const auto bytes = std::bit_cast<std::array<std::uint32_t, 4>>(id);
  return std::bit_cast<PublisherId>(std::array{bytes[0], bytes[1], bytes[2], 0U});
}

// A GUID starts with its maker's number.
inline int maker_of(PublisherId id) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof id>>(id);
  return bytes[0] << 8 | bytes[1];
}
inline bool is_on_cyclone(PublisherId id) { return maker_of(id) == 0x0110; }
inline bool is_on_fast_dds(PublisherId id) { return maker_of(id) == 0x010f; }

inline std::string to_hex(PublisherId id) {
  return fmt::format("{:02x}",
                     fmt::join(std::bit_cast<std::array<std::uint8_t, sizeof id>>(id), ""));
}

inline std::string to_dotted(in_addr_t address) {
  return fmt::to_string(fmt::join(std::bit_cast<std::array<std::uint8_t, 4>>(address), "."));
}

// What a message says, as a number. The lower is the stricter, and zero keeps the robot still.
using Word = std::uint64_t;

// Stands for a time that is unknown, and so may be any time before.
inline constexpr Instant kLongAgo = Instant::min();

struct Origin {
  PublisherId publisher{};
  QosLevel delivery = QosLevel::kBestEffort;
  std::uint64_t number = 0;  // A publisher counts its messages from 1.
  // These three are known only on this computer.
  Instant sent = kLongAgo;      // At the earliest.
  Instant born = kLongAgo;      // Its publisher, likewise.
  std::int64_t written_ns = 0;  // By the wall clock.
  std::optional<in_addr_t> other_computer;

  // When its publisher was last seen alive, if it is read `now`. It may have waited in a socket.
  [[nodiscard]] Instant alive_at(Instant now) const { return other_computer ? now : sent; }
};

}  // namespace leash::ros
