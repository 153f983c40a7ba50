// Who sent a message, when, and how it came.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "guard/units.h"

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

// A publisher is unresponsive once the liveliness lease that it offered has lapsed.
enum class Presence : std::uint8_t { kAlive, kAliveOnShortLease, kUnresponsive, kLeft };
inline constexpr Duration kShortLease = 1s;  // At most.

// What a message says, as a number. The lower is the stricter, and zero keeps the robot still.
using Word = std::uint64_t;

// Stands for a time that is unknown, and so may be any time before.
inline constexpr Instant kLongAgo = Instant::min();

struct Origin {
  PublisherId publisher{};
  QosLevel delivery = QosLevel::kBestEffort;
  std::uint64_t number = 0;     // A publisher counts its messages from 1.
  Instant sent = kLongAgo;      // At the earliest.
  Instant born = kLongAgo;      // Its publisher, likewise.
  std::int64_t written_ns = 0;  // By its node's clock.
  bool live = false;            // It was sent after its reader began, whatever any clock says.
  Instant arrived = kLongAgo;
  Instant current_at = kNever;  // Where a radio may have held it back: about when it left.
};

}  // namespace leash::ros
