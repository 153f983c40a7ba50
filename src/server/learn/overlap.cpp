#include "server/learn/overlap.h"

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace leash::server {

Duration Overlap::add(Instant started, std::span<const Instant> ends, bool cut_short,
                      Curve& curve) {
  const Instant idle_since = std::exchange(last_end_, ends.back());
  const bool is_test = started >= idle_since && ends.size() > 1 && !cut_short;
  const bool first_went_ahead = is_test && ends[1] - ends[0] > (last_end_ - started) / 8;
  if (is_test) votes_ = std::clamp(votes_ + (first_went_ahead ? 2 : -2), -5, 5);
  const int rows = static_cast<int>(ends.size()) - (first_went_ahead ? 1 : 0);
  const Duration took = last_end_ - (first_went_ahead ? ends[0] : std::max(started, idle_since));
  const bool was_quicker = !cut_short && took < quickest_ * curve.median(rows);
  quickest_ = std::clamp(quickest_ + (was_quicker ? -0.02 : 0.0004), 0.5, 0.95);
  curve.add(last_end_, rows, took, cut_short);
  return last_end_ - started - took;
}

Instant Overlap::next_at(Instant started, int rows, std::span<const Instant> ends,
                         const Curve& curve) const {
  constexpr Duration kTimeForRows = 4ms;  // To come, once the slot is offered.
  const bool first_goes_ahead = started >= last_end_ && rows > 1;
  if (first_goes_ahead && ends.empty()) return kNever;
  const Instant began = first_goes_ahead ? ends[0] : std::max(started, last_end_);
  const Duration usual = curve.median(first_goes_ahead ? rows - 1 : rows);
  return began + from_seconds(to_seconds(usual) * quickest_) - kTimeForRows;
}

}  // namespace leash::server
