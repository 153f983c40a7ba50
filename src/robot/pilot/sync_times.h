// How long the log's last few syncs took.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "units/units.h"

namespace leash::robot {

// Each figure is zero until the first sync has ended.
class SyncTimes {
 public:
  void add(Duration took) {
    newest_ = took;
    recent_[count_++ % recent_.size()] = took;
    known_ = std::min(count_, recent_.size());
    sorted_ = recent_;
    std::sort(sorted_.begin(), sorted_.begin() + static_cast<std::ptrdiff_t>(known_));
  }

  [[nodiscard]] Duration shortest() const { return sorted_[0]; }
  [[nodiscard]] Duration median() const { return sorted_[(known_ - 1) / 2]; }
  [[nodiscard]] Duration longest() const { return sorted_[known_ - 1]; }

  // How soon to time the disk again while these figures may be what keeps plans away. Without plans
  // nothing else would.
  [[nodiscard]] Duration doubt_after() const {
    if (median() <= kNegligible) return 1min;
    return newest_ + kNegligible < median() ? 100ms : 1s;
  }

 private:
  static constexpr Duration kNegligible = 1ms;

  Duration newest_{};
  std::array<Duration, 15> recent_{};
  std::array<Duration, 15> sorted_{};
  std::size_t count_ = 0;
  std::size_t known_ = 1;
};

}  // namespace leash::robot
