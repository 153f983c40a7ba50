#include "server/overlap.h"

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace leash::server {

void Overlap::add(Instant started, std::span<const Instant> ends) {
  const Instant idle_since = std::exchange(last_end_, ends.back());
  auto rows = static_cast<int>(ends.size());
  Duration took = last_end_ - std::max(started, idle_since);
  if (started >= idle_since && rows > 1) {
    const bool first_went_ahead = ends[1] - ends[0] > took / 8;
    votes_ = std::clamp(votes_ + (first_went_ahead ? 2 : -2), -5, 5);
    if (first_went_ahead) {
      --rows;
      took = last_end_ - ends[0];
    }
  }
  const bool was_quicker = to_seconds(took) < quickest_ * to_seconds(runs_.median(rows));
  quickest_ = std::clamp(quickest_ + (was_quicker ? -0.02 : 0.0004), 0.5, 0.95);
  runs_.add(last_end_, rows, took);
}

Instant Overlap::next_at(Instant started, int rows, std::span<const Instant> ends) const {
  constexpr Duration kTimeForRows = 4ms;  // To come, once the slot is offered.
  const bool first_goes_ahead = started >= last_end_ && rows > 1;
  if (first_goes_ahead && ends.empty()) return kNever;
  const Instant began = first_goes_ahead ? ends[0] : std::max(started, last_end_);
  const Duration usual = runs_.median(first_goes_ahead ? rows - 1 : rows);
  return began + from_seconds(to_seconds(usual) * quickest_) - kTimeForRows;
}

}  // namespace leash::server
