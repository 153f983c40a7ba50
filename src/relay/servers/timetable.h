// When a call must leave the relay, to reach each slot of a server as that slot falls free. A slot
// that waited to be seen idle would stand for a round trip after each call (journal/far-slots.md).
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "units/units.h"

namespace leash::relay {

class Timetable {
 public:
  void clear() { departures_.clear(); }
  void add_slot(Instant departure) { departures_.push_back(departure); }
  // A call has left. It will take the first slot to fall free, for so long.
  void book(Instant sent, Duration takes) {
    const auto first = std::ranges::min_element(departures_);
    if (first != departures_.end()) *first = std::max(*first, sent) + takes;
  }

  // The slots for which a call should leave now.
  [[nodiscard]] int due(Instant now) const {
    return static_cast<int>(
        std::ranges::count_if(departures_, [&](Instant at) { return at - kEarly <= now; }));
  }
  // When one more is due.
  [[nodiscard]] Instant next_due(Instant now) const {
    Instant next = kNever;
    for (const Instant at : departures_) {
      if (at - kEarly > now) next = std::min(next, at - kEarly);
    }
    return next;
  }

 private:
  // A call's end is only foreseen, and its frames are slower than the offers that time the path.
  static constexpr Duration kEarly = 6ms;

  boost::container::small_vector<Instant, 1> departures_;
};

}  // namespace leash::relay
