// The time between a camera's frames. A gap in its output must not read as a slow camera, nor
// frames that come in pairs as a fast one.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <functional>
#include <optional>

#include "units/units.h"

namespace leash::robot {

class CameraPeriod {
 public:
  // Captures rise.
  void on_frame(Instant captured) {
    if (!last_) {
      last_ = counted_ = captured;
      return;
    }
    if (gaps_.size() == kGaps) gaps_.erase(gaps_.begin());
    gaps_.push_back(captured - *last_);
    last_ = captured;
    const Duration usual = usual_gap();
    const Duration gap = captured - counted_;
    if (gap < usual / kTwinWithin) return;
    counted_ = captured;
    const bool astray = period_ < usual / 2 || period_ > 2 * usual;
    period_ = astray ? usual : (7 * period_ + std::min(gap, 2 * period_)) / 8;
  }

  // Zero until there have been two frames.
  [[nodiscard]] Duration period() const { return period_; }
  // Frames that are closer than this count as one.
  [[nodiscard]] Duration least_gap() const { return period_ / kTwinWithin; }

 private:
  static constexpr std::size_t kGaps = 12;
  static constexpr std::size_t kOutliers = 2;
  static constexpr int kTwinWithin = 4;

  // The longest, but for outliers.
  [[nodiscard]] Duration usual_gap() const {
    auto gaps = gaps_;
    std::ranges::sort(gaps, std::greater());
    return gaps[std::min(kOutliers, gaps.size() / 2)];
  }

  boost::container::static_vector<Duration, kGaps> gaps_;
  std::optional<Instant> last_;
  Instant counted_;  // The last frame that was no twin of the one before.
  Duration period_{};
};

}  // namespace leash::robot
