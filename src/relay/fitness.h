// Whether a relay is fit to take robots: it hears servers, is not draining, and has time to spare.
#pragma once

#include <algorithm>
#include <string>

#include "base/random.h"
#include "guard/units.h"

namespace leash::relay {

class Fitness {
 public:
  // Many lenders are never all silent for long, so their silence is believed sooner.
  void on_server_heard(Instant now, int lenders) {
    const Duration patience = lenders >= 8 ? 110ms : 900ms;
    deaf_from_ = now + patience;
  }

  void on_load(double busy_share) {
    if (busy_share > kOverloaded) {
      usable_ = std::max(0.1, usable_ * 0.9);
    } else if (busy_share < kRecovered) {
      usable_ = std::min(1.0, usable_ + 0.01 + (kRecovered - busy_share) / 4);
    }
  }

  void drain(Instant now) { draining_since_ = std::min(draining_since_, now); }

  [[nodiscard]] Instant draining_since() const { return draining_since_; }
  [[nodiscard]] bool draining() const { return draining_since_ != kNever; }
  [[nodiscard]] bool open(Instant now) const { return !draining() && now < deaf_from_; }
  // The share of its present work that the relay can keep up with.
  [[nodiscard]] double usable() const { return usable_; }
  [[nodiscard]] bool overloaded() const { return usable_ < 1; }

  // Always the same robots, so the others are left in peace.
  [[nodiscard]] bool turns_away(const std::string& robot) const {
    return overloaded() && Random(stable_hash(robot)).uniform() > usable_;
  }

 private:
  static constexpr double kOverloaded = 0.92;
  static constexpr double kRecovered = 0.8;

  Instant deaf_from_ = Instant::min();
  Instant draining_since_ = kNever;
  double usable_ = 1;
};

}  // namespace leash::relay
