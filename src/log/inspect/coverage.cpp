#include "log/inspect/coverage.h"

#include <algorithm>
#include <utility>

namespace leash::log {
namespace {

// Times are printed in milliseconds, and a printed time must be found again.
constexpr Duration kRounding = 1ms;

}  // namespace

void Coverage::add(Window stretch) {
  if (std::exchange(joins_, true) &&
      std::chrono::abs(stretch.from - stretches_.back().to) <= kAnchorSlack * kTickPeriod) {
    stretches_.back().to = std::max(stretches_.back().to, stretch.to);
  } else {
    stretches_.push_back(stretch);
  }
}

std::vector<Window> Coverage::holes_in(Window asked) const {
  std::vector<Window> stretches = stretches_;
  std::erase_if(stretches, [&](Window one) {
    return !asked.overlaps({one.from - kRounding, one.to + kRounding});
  });
  if (stretches.empty()) return {asked};
  std::ranges::sort(stretches, {}, &Window::from);
  std::vector<Window> holes;
  WallTime reached = asked.from == WallTime::min() ? stretches.front().from : asked.from;
  for (const Window stretch : stretches) {
    if (stretch.from > reached + kRounding) holes.push_back({reached, stretch.from});
    reached = std::max(reached, stretch.to);
  }
  if (asked.to != WallTime::max() && asked.to > reached + kRounding) {
    holes.push_back({reached, asked.to});
  }
  return holes;
}

}  // namespace leash::log
