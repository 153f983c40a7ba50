// A rate limit that allows bursts.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace leash::io {

struct Rate {
  Duration interval;  // Between events, in the long run.
  int burst;
};

class TokenBucket {
 public:
  [[nodiscard]] bool empty(Instant now, const Rate& rate) const {
    return full_at_ > now + rate.interval * (rate.burst - 1);
  }
  void take(Instant now, const Rate& rate) { full_at_ = std::max(full_at_, now) + rate.interval; }
  void give_back(const Rate& rate) { full_at_ -= rate.interval; }  // After take().
  bool try_take(Instant now, const Rate& rate) {
    if (empty(now, rate)) return false;
    take(now, rate);
    return true;
  }

 private:
  Instant full_at_ = Instant::min();
};

}  // namespace leash::io
