// A smoothed round trip, by TCP's estimator (RFC 6298).
#pragma once

#include "base/fading_mean.h"
#include "units/units.h"

namespace leash::wire {

class RoundTrip {
 public:
  void add(Duration sample);

  [[nodiscard]] bool is_known() const { return known_; }
  // Both are zero until then.
  [[nodiscard]] Duration mean() const { return mean_.get(); }
  [[nodiscard]] Duration deviation() const { return deviation_.get(); }
  // How long an answer may take before it counts as missing.
  [[nodiscard]] Duration patience() const { return mean_.get() + 4 * deviation_.get() + 10ms; }

 private:
  FadingMean<Duration> mean_;
  FadingMean<Duration> deviation_;
  bool known_ = false;
};

}  // namespace leash::wire
