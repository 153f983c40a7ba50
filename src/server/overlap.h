// A batcher with no queue delay starts on the first row that comes, and merges only what arrives
// while it is busy. So its next rows must go to it just before the running ones end.
#pragma once

#include <span>

#include "server/curve.h"

namespace leash::server {

// No trial times the sizes that a model's own batcher forms, so relays must be tempted to.
inline constexpr double kBatchersRowCost = 0.08;

class Overlap {
 public:
  // Takes a call whose rows went to the model together, and the times at which they ended.
  void add(Instant started, std::span<const Instant> ends);

  [[nodiscard]] bool is_needed() const { return votes_ > 0; }
  [[nodiscard]] const Curve& runs() const { return runs_; }
  // When the only running call is nearly over. `ends` are of the rows that have ended so far.
  [[nodiscard]] Instant next_at(Instant started, int rows, std::span<const Instant> ends) const;

 private:
  Curve runs_{kBatchersRowCost};  // Without their wait for the run before.
  double quickest_ = 0.75;        // Of the median. One run in fifty takes less.
  Instant last_end_;
  int votes_ = -1;  // Among the latest calls that found the model idle.
};

}  // namespace leash::server
