// Keeps something at the far end of one link up to date, at a bounded cost. That end keeps saying
// its digest, and is sent the whole for as long as it is behind.
#pragma once

#include "base/backoff.h"
#include "wire/transport/courier.h"

namespace leash::relay {

class Feed {
 public:
  // True if it sent that. A large one goes by the link's courier, if it has one.
  bool serve(Instant now, bool behind, const wire::Envelope& whole, wire::Channel& channel,
             wire::Courier* courier = nullptr) {
    if (!behind || now < next_) return false;
    const bool in_parts = courier != nullptr && wire::is_large(whole);
    if (in_parts && courier->backed_up()) return false;
    next_ = now + gap_.lengthen();
    in_parts ? courier->send_surely(now, channel, whole) : channel.send(whole);
    return true;
  }
  // For an urgent change. The next goes at once, and is soon repeated.
  void hurry() {
    next_ = Instant::min();
    gap_ = Backoff(15ms, kPeriod);
  }

 private:
  static constexpr Duration kPeriod = 450ms;

  Instant next_ = Instant::min();
  Backoff gap_{kPeriod, kPeriod};
};

}  // namespace leash::relay
