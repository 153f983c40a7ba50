// Whether the servers serve this relay clearly worse than another. Robots cannot see that from
// their own links, so such a relay gives up its place. They follow, unless their own path forbids.
#pragma once

#include <algorithm>
#include <cstdint>

#include "guard/units.h"

namespace leash::relay {

class Supply {
 public:
  // `poor_path`: its server reaches another relay clearly better.
  void on_offer(bool poor_path) {
    ++offers_;
    poor_offers_ += poor_path ? 1 : 0;
  }

  // It hears `slots`, and some relay hears `most_slots`. One that is `busy` answers late by its own
  // doing, which has other cures.
  void review(Instant now, std::uint32_t slots, std::uint32_t most_slots, bool busy) {
    few_since_ = 2 * slots < most_slots ? std::min(few_since_, now) : kNever;
    if (now >= counted_at_ + kProof) {
      poor_path_ = !busy && poor_offers_ > kMostOffers * offers_;
      offers_ = poor_offers_ = 0;
      counted_at_ = now;
    }
    poor_ = poor_path_ || now - kProof >= few_since_;
  }

  [[nodiscard]] bool poor() const { return poor_; }

 private:
  // Longer than relays differ in hearing of a server that comes or goes.
  static constexpr Duration kProof = 1500ms;
  static constexpr double kMostOffers = 0.75;

  Instant counted_at_ = Instant::min();
  Instant few_since_ = kNever;
  int offers_ = 0;
  int poor_offers_ = 0;
  bool poor_path_ = false;
  bool poor_ = false;
};

}  // namespace leash::relay
