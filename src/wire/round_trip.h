// A smoothed round trip, by TCP's estimator (RFC 6298).
#pragma once

#include "guard/units.h"

namespace leash::wire {

class RoundTrip {
 public:
  void add(Duration sample);

  [[nodiscard]] bool is_known() const { return known_; }
  // Both are zero until then.
  [[nodiscard]] Duration mean() const { return mean_; }
  [[nodiscard]] Duration deviation() const { return deviation_; }
  // How long an answer may take before it counts as missing.
  [[nodiscard]] Duration patience() const { return mean_ + 4 * deviation_ + 10ms; }

 private:
  Duration mean_{};
  Duration deviation_{};
  bool known_ = false;
};

}  // namespace leash::wire
