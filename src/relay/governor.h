// How much work a pool asks its robots for. Fuller slots make frames wait, and each wait shortens a
// lease. Where that balance lies depends on the pool's size and the traffic, so it is found by
// feedback.
#pragma once

#include "guard/units.h"

namespace leash::relay {

class Governor {
 public:
  // A request went out, `waited` after its robot first had a frame due. Its lease has to last for
  // `covers`.
  void on_request(Duration waited, Duration covers);
  // The relay took this many of other relays' idle slots. Negative if they took its own.
  void on_borrowed(int slots);
  // What has happened since the last adjustment says nothing of how full the slots should be.
  void forget();
  // Call it ten times a second.
  void adjust(int slots, bool anyone_waits);

  // The part of the slots that is shared out.
  [[nodiscard]] double fill() const { return fill_; }

 private:
  static constexpr double kUsualFill = 0.95;

  double fill_ = kUsualFill;
  Duration waited_{};
  Duration covered_{};
  int requests_ = 0;
};

}  // namespace leash::relay
