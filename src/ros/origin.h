// Who sent a message, and how it came.
#pragma once

#include <cstdint>

#include "guard/units.h"

namespace leash::ros {

// A reader hears every writer that offers at least this much.
enum class Delivery : std::uint8_t { kBestEffort, kReliable, kLatched };

// The same in every reader of one participant.
enum class PublisherId : std::uint64_t {};

// A publisher is unresponsive once the liveliness lease that it offered has lapsed.
enum class Presence : std::uint8_t { kAlive, kAliveOnShortLease, kUnresponsive, kLeft };
inline constexpr Duration kShortLease = 1s;  // At most.

struct Origin {
  PublisherId publisher{};
  Delivery delivery = Delivery::kBestEffort;
  std::int64_t written_ns = 0;  // By the publisher's clock, so it only tells messages apart.
};

}  // namespace leash::ros
