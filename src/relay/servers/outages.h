// How often calls have lately failed in one way: hung, or lost their models. While that is common,
// any robot may meet it twice in a row.
#pragma once

#include <cmath>
#include <utility>

#include "base/time.h"

namespace leash::relay {

class Outages {
 public:
  // A server has just failed a robot that was no suspect. It last did so at `last`.
  void add(Instant now, Instant& last) {
    if (last > now - kOneOutage) return;
    count_ = count(now) + 1;
    last = counted_ = now;
  }
  [[nodiscard]] bool are_common(Instant now, int slots) const {
    return count(now) > kFew + kFewForEachSlot * slots;
  }

 private:
  static constexpr Duration kOneOutage = 500ms;  // It fails all the calls that are under way.
  static constexpr double kFadesS = 60;
  static constexpr double kFew = 4;
  static constexpr double kFewForEachSlot = 0.05;

  [[nodiscard]] double count(Instant now) const {
    return count_ == 0 ? 0 : count_ * std::exp(-to_seconds(now - counted_) / kFadesS);
  }

  double count_ = 0;
  Instant counted_;
};

}  // namespace leash::relay
