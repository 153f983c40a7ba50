// The relay's reason for sending no plans, steadied so that it cannot flood the log.
#pragma once

#include "log/record.pb.h"
#include "units/units.h"

namespace leash::robot {

// It takes on at most one new cause for each plan, instruction or pin, and one in kHold besides.
// Only a relay's silence ends as soon as it is over.
class RelayCause {
 public:
  using Reason = log::Hindrance::Reason;

  void set(Reason reason) { latest_ = reason; }
  [[nodiscard]] Reason latest() const { return latest_; }
  void let_change() { held_until_ = Instant::min(); }

  Reason at(Instant now) {
    if (latest_ != log::Hindrance::NONE) seen_until_ = now + kHold;
    if (latest_ == steady_) return steady_;
    // That a relay tries again does not end a cause. A plan does, or a while without it.
    const bool free = held_until_ == Instant::min() || steady_ == log::Hindrance::NO_RELAY ||
                      now >= (latest_ == log::Hindrance::NONE ? seen_until_ : held_until_);
    if (!free) return steady_;
    steady_ = latest_;
    if (steady_ != log::Hindrance::NONE) held_until_ = now + kHold;
    return steady_;
  }

 private:
  static constexpr Duration kHold = 2s;

  Reason latest_ = log::Hindrance::NONE;
  Reason steady_ = log::Hindrance::NONE;
  Instant held_until_ = Instant::min();
  Instant seen_until_ = Instant::min();
};

}  // namespace leash::robot
