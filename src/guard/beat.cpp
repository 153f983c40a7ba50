#include "guard/beat.h"

#include <algorithm>
#include <utility>

namespace leash::guard {
namespace {

constexpr int kTicksWeighed = 16;
constexpr Duration kMostMargin = 4ms;
constexpr Duration kSlackStep = 100us;
constexpr int kTicksRemembered = 30 * kTicksPerSecond;

}  // namespace

void Beat::note_link(Duration took) {
  if (++ticks_ % kTicksRemembered == 0) quickest_before_ = std::exchange(quickest_, took);
  quickest_ = std::min(quickest_, took);
}

// The next command will be on its way for at least as long as the quickest was.
void Beat::note(Duration step, std::optional<Instant> due, Instant sent, Instant left) {
  const Instant counts_from = std::max(left - quickest(), sent);
  count_from(step, counts_from);
  // No slack makes up for a freeze.
  if (!due) return;
  const Duration lost = std::max<Duration>(counts_from - kJitter - *due, 0ms);
  mean_lost_ = (mean_lost_ * (kTicksWeighed - 1) + lost) / kTicksWeighed;
}

void Beat::note_late(Duration step, Instant left) { count_from(step, left); }

void Beat::note_lost(Duration step, Instant returned, Instant now) {
  note(step, std::nullopt, returned, now);
}

void Beat::note_left(Instant left) { count_from(0ms, left - quickest()); }

void Beat::note_unsent(Duration step) { steps_from_ += step; }

void Beat::count_from(Duration step, Instant time) {
  steps_from_ = std::max(steps_from_ + step, time - kJitter);
}

// A link may yet be quicker than it ever was. A rise can afford to allow for that; a stop would
// grow longer.
Timing Beat::timing() const {
  return {.steps_from = steps_from_,
          .rise_margin = std::min(quickest(), kMostMargin),
          .time_on_link = quickest(),
          .time_to_send = std::max(kLongestStall, quickest() + kMaxSlack)};
}

// Three times what a tick has lately lost, and what the margin costs.
Duration Beat::slack() const {
  const Duration for_margin = std::max<Duration>(timing().rise_margin - kJitter, 0ms);
  return std::min(3 * mean_lost_ / kSlackStep * kSlackStep + for_margin, kMaxSlack);
}

// Of the last half minute to a minute, since a link can slow for good.
Duration Beat::quickest() const {
  return ticks_ == 0 ? 0ms : std::min(quickest_, quickest_before_);
}

}  // namespace leash::guard
