// Who sent a message, and how it came.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "guard/units.h"

namespace leash::ros {

// A reader hears every writer that offers at least this much.
enum class QosLevel : std::uint8_t { kBestEffort, kReliable, kLatched };

// Its GUID, which it keeps for life, whatever becomes of the bridge. No publisher has the zero.
using PublisherId = std::array<std::uint64_t, 2>;

// A publisher is unresponsive once the liveliness lease that it offered has lapsed.
enum class Presence : std::uint8_t { kAlive, kAliveOnShortLease, kUnresponsive, kLeft };
inline constexpr Duration kShortLease = 1s;  // At most.

// What a message says, as a number. The lower is the stricter, and zero keeps the robot still.
using Word = std::uint64_t;

struct Origin {
  PublisherId publisher{};
  QosLevel delivery = QosLevel::kBestEffort;
  std::int64_t written_ns = 0;  // By the publisher's clock, so it only orders that one's messages.
  bool first = false;           // Since this reader found the publisher, or found it again.
  std::optional<Duration> age;  // Absent if it may be old history.
  std::uint32_t turn = 0;       // 0 or 1. While DDS restarts, there are two of each reader.
};

// A message shows its age by a clock that may not be this computer's, so an age that is out of the
// ordinary is unknown. But a best-effort reader is given no history, and nothing that is sent
// again.
inline std::optional<Duration> age_of(QosLevel delivery, Duration by_its_stamp) {
  if (by_its_stamp <= 5s && by_its_stamp >= -500ms) return std::max(by_its_stamp, 0us);
  return delivery == QosLevel::kBestEffort ? std::optional(0us) : std::nullopt;
}

}  // namespace leash::ros
