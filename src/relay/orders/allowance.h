// Bounds how often one customer may have a hub do something. Each deed is priced in time.
#pragma once

#include <algorithm>

#include "units/units.h"

namespace leash::relay {

class Allowance {
 public:
  [[nodiscard]] bool is_spent(Instant now) const { return paid_until_ > now; }
  // No more than `saved_up` of idle time pays for a burst.
  void pay(Instant now, Duration price, Duration saved_up) {
    paid_until_ = std::max(paid_until_, now - saved_up) + price;
  }

 private:
  Instant paid_until_ = Instant::min();
};

}  // namespace leash::relay
