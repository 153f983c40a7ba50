// Picks out the messages to act on, of those that three readers bring, and that latched publishers
// send again when DDS has started anew.
#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <mutex>

#include "ros/origin.h"

namespace leash::ros {

// For a topic whose last message is what counts. Each reader brings its copies in order, so the
// best reader that hears a publisher has the last word.
class Copies {
 public:
  // Calls `act` unless the message is old. Any thread may call it; `act` runs under a lock.
  void if_news(Origin origin, auto act) {
    const std::lock_guard lock(mutex_);
    if (is_news(origin)) act();
  }

 private:
  bool is_news(Origin origin) {
    const bool stale = std::ranges::any_of(seen_, [&](const Origin& earlier) {
      return earlier.publisher == origin.publisher ? earlier.delivery > origin.delivery
                                                   : earlier.written_ns == origin.written_ns;
    });
    if (stale) return false;
    // A publisher that repeats itself must not crowd out the others.
    const auto own = std::ranges::find(seen_, origin.publisher, &Origin::publisher);
    const bool repeated = own != seen_.end() && own->written_ns == origin.written_ns;
    if (own != seen_.end()) seen_.erase(own);
    seen_.push_back(origin);
    return !repeated;
  }

  std::mutex mutex_;
  boost::circular_buffer<Origin> seen_{256};  // The last of each publisher.
};

}  // namespace leash::ros
