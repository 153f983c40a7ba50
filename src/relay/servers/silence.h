// Which servers a relay misses. One that is late to be heard is hailed, and is missed only if that
// too goes unanswered.
//
// While the relay misses all of them, the fault is most likely its line's, and will soon pass. It
// then keeps all that it knew, and holds what was lost against nobody. See
// journal/riding-out-faults.md.
#pragma once

#include "units/units.h"

namespace leash::relay {

class Pool;

// Servers have given up their links by then.
inline constexpr Duration kLongestSilence = 1200ms;

class Silence {
 public:
  explicit Silence(Pool& pool) : pool_(pool) {}

  // Hails the servers that are late, by more than the `throttle` that they were asked for.
  void listen(Instant now, Duration throttle);
  void hail_all(Instant now);
  // Call it before a server's offer is read.
  void on_offer(Instant now);

  struct Missed {
    int slots = 0;
    int others = 0;                  // The slots of serving servers that are not missed.
    Instant since = Instant::min();  // All of the first have been hailed in vain since then.
    bool owes_offer = false;         // So the hails do not merely wait behind its own requests.
  };
  [[nodiscard]] Missed missed(Instant now) const;
  [[nodiscard]] int slots_heard_since(Instant now, Instant since) const;
  // It has lately missed all, so frames and calls come in a rush, and slots have yet to return.
  [[nodiscard]] bool is_felt(Instant now) const { return now < felt_until_; }

 private:
  Pool& pool_;
  Instant heard_ = Instant::min();  // Any server.
  Instant total_from_ = kNever;     // By then, one of those hailed since should have answered.
  Instant felt_until_ = Instant::min();
};

}  // namespace leash::relay
