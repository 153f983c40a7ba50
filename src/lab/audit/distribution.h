// Percentiles of durations, in bounded memory.
#pragma once

#include <cstdint>
#include <vector>

#include "units/units.h"

namespace leash::audit {

constexpr double to_ms(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }

// All integers, so the result does not depend on the order of adding or merging.
class Distribution {
 public:
  // A negative duration counts as zero.
  void add(Duration duration);
  Distribution& operator+=(const Distribution& other);

  [[nodiscard]] std::int64_t count() const { return count_; }
  [[nodiscard]] Duration max() const { return max_; }
  [[nodiscard]] Duration mean() const { return count_ == 0 ? sum_ : sum_ / count_; }
  // By nearest rank. Never too low, and at most 0.4% too high.
  [[nodiscard]] Duration quantile(double share) const;

 private:
  std::vector<std::int64_t> buckets_;
  std::int64_t count_ = 0;
  Duration sum_{};
  Duration max_{};
};

}  // namespace leash::audit
