// How long the log's last few syncs took.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "guard/units.h"

namespace leash::robot {

// Each figure is zero until the first sync has ended.
class SyncTimes {
 public:
  void add(Duration took) {
    recent_[count_++ % recent_.size()] = took;
    known_ = std::min(count_, recent_.size());
    sorted_ = recent_;
    std::sort(sorted_.begin(), sorted_.begin() + static_cast<std::ptrdiff_t>(known_));
  }

  [[nodiscard]] Duration shortest() const { return sorted_[0]; }
  [[nodiscard]] Duration median() const { return sorted_[(known_ - 1) / 2]; }
  [[nodiscard]] Duration longest() const { return sorted_[known_ - 1]; }

 private:
  std::array<Duration, 15> recent_{};
  std::array<Duration, 15> sorted_{};
  std::size_t count_ = 0;
  std::size_t known_ = 1;
};

}  // namespace leash::robot
