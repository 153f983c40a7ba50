// A relay with no robots bids for slots on behalf of the standby robots that rank it first. They
// come only once it can join a robot's leases. A small cluster may never spare it that many, and
// the slots that it did win would idle for good.
#pragma once

#include <algorithm>

#include "guard/units.h"

namespace leash::relay {

class Courtship {
 public:
  // `in_vain`: the relay has slots and suitors, but no robot, and welcomes none of the suitors.
  void review(Instant now, bool in_vain) {
    in_vain_since_ = in_vain && goes_on(now) ? std::min(in_vain_since_, now) : kNever;
    if (now - kPatience > in_vain_since_) resumes_ = now + kRest;
  }

  [[nodiscard]] bool goes_on(Instant now) const { return now >= resumes_; }

 private:
  static constexpr Duration kPatience = 2s;
  static constexpr Duration kRest = 30s;

  Instant in_vain_since_ = kNever;
  Instant resumes_ = Instant::min();
};

}  // namespace leash::relay
