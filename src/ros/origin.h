// Who sent a message, how it came, and whether it has come before.
#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <mutex>

#include "guard/units.h"

namespace leash::ros {

// A reader hears every writer that offers at least this much.
enum class QosLevel : std::uint8_t { kBestEffort, kReliable, kLatched };

// The same in every reader of one participant.
enum class PublisherId : std::uint64_t {};

// A publisher is unresponsive once the liveliness lease that it offered has lapsed.
enum class Presence : std::uint8_t { kAlive, kAliveOnShortLease, kUnresponsive, kLeft };
inline constexpr Duration kShortLease = 1s;  // At most.

struct Origin {
  PublisherId publisher{};
  QosLevel delivery = QosLevel::kBestEffort;
  std::int64_t written_ns = 0;  // By the publisher's clock, so it only tells messages apart.
};

// Picks out the messages to act on, of those that three readers bring, and that latched publishers
// send again when DDS has started anew. Each reader brings its copies in order, so the best reader
// that hears a publisher has the last word.
class RepeatFilter {
 public:
  // Calls `act` unless the message is old. Any thread may call it; `act` runs under a lock.
  void if_news(Origin origin, auto act) {
    const std::lock_guard lock(mutex_);
    const bool stale = std::ranges::any_of(seen_, [&](const Origin& earlier) {
      return earlier.publisher == origin.publisher ? earlier.delivery > origin.delivery
                                                   : earlier.written_ns == origin.written_ns;
    });
    if (stale) return;
    // A publisher that repeats itself must not crowd out the others.
    const auto own = std::ranges::find(seen_, origin.publisher, &Origin::publisher);
    const bool repeated = own != seen_.end() && own->written_ns == origin.written_ns;
    if (own != seen_.end()) seen_.erase(own);
    seen_.push_back(origin);
    if (!repeated) act();
  }

 private:
  std::mutex mutex_;
  boost::circular_buffer<Origin> seen_{256};  // The last of each publisher.
};

}  // namespace leash::ros
