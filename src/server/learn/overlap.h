// A batcher with no queue delay starts on the first row that comes, and merges only what arrives
// while it is busy. So its next rows must go to it just before the running ones end.
#pragma once

#include <span>

#include "server/learn/curve.h"

namespace leash::server {

class Overlap {
 public:
  // Takes the times at which the rows of a call ended, which went to the model together. Adds their
  // run to `curve`, and gives the time for which they waited behind another.
  Duration add(Instant started, std::span<const Instant> ends, bool cut_short, Curve& curve);

  [[nodiscard]] bool is_needed() const { return votes_ > 0; }
  // When the only running call is nearly over. `ends` are of the rows that have ended so far.
  [[nodiscard]] Instant next_at(Instant started, int rows, std::span<const Instant> ends,
                                const Curve& curve) const;

 private:
  double quickest_ = 0.75;  // Of the median. One run in fifty takes less.
  Instant last_end_;
  int votes_ = -1;  // Among the latest calls that found the model idle.
};

}  // namespace leash::server
