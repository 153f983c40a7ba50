#include "lab/capacity/sizing.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/try.h"

namespace leash::capacity {
namespace {

constexpr double kWorthDoubling = 0.005;
constexpr std::int64_t kMostOverAmple = 8;
// Between two pools this near, a straight line is as good as another measurement.
constexpr double kNearEnough = 1.12;
constexpr double kWorthStraddling = 1.5;
constexpr double kStraddle = 1.05;

double size_of(const Outcome& outcome) { return static_cast<double>(outcome.servers); }

// Where the line through the two gives `share`.
double servers_for(double share, const Outcome& from, const Outcome& to) {
  return std::lerp(size_of(from), size_of(to),
                   (share - from.fresh_share) / (to.fresh_share - from.fresh_share));
}

// The share rises almost in a line and then flattens, so the line through the pools that fall short
// aims better than the one to a pool that is enough.
std::array<double, 2> guesses(double share, const Outcome& lower, const Outcome& low,
                              const Outcome& high) {
  double aim = servers_for(share, low, high);
  // `high` may lie anywhere on the flat, so first find the slope.
  if (low.servers == 0) return {aim / 8, aim / kWorthStraddling};
  if (low.fresh_share > lower.fresh_share) aim = std::min(aim, servers_for(share, lower, low));
  if (size_of(high) <= kWorthStraddling * size_of(low)) return {aim / kStraddle, aim * kStraddle};
  // The middle ensures progress on any curve.
  return {aim, std::sqrt(size_of(low) * size_of(high))};
}

}  // namespace

Result<Outcome> find_most(std::int64_t ample, const Measure& measure) {
  const std::vector<Outcome> seen = TRY(measure({ample, 2 * ample}));
  Outcome before = seen.front();
  Outcome last = seen.back();
  while (last.fresh_share > before.fresh_share + kWorthDoubling &&
         last.servers < kMostOverAmple * ample) {
    before = std::exchange(last, TRY(measure({2 * last.servers})).front());
  }
  return last.fresh_share > before.fresh_share ? last : before;
}

Result<Outcome> find_fewest(double share, std::vector<Outcome> known, const Measure& measure) {
  known.resize(known.size() + 2);  // No servers give nothing. Twice, so that `lower` exists.
  for (;;) {
    std::ranges::stable_sort(known, {}, &Outcome::servers);
    const auto enough = std::ranges::find_if(
        known.begin() + 2, known.end(), [&](const Outcome& o) { return o.fresh_share >= share; });
    const Outcome low = enough[-1];
    const Outcome high = *enough;
    if (high.servers <= low.servers + 1) return high;
    if (size_of(high) <= kNearEnough * size_of(low)) {
      const double servers = std::ceil(servers_for(share, low, high));
      const double way = (servers - size_of(low)) / (size_of(high) - size_of(low));
      return Outcome{std::llround(servers), std::lerp(low.fresh_share, high.fresh_share, way),
                     std::lerp(low.metres_per_s, high.metres_per_s, way)};
    }
    std::vector<std::int64_t> sizes;
    for (const double guess : guesses(share, enough[-2], low, high)) {
      const auto size =
          std::clamp<std::int64_t>(std::llround(guess), low.servers + 1, high.servers - 1);
      if (sizes.empty() || sizes.back() != size) sizes.push_back(size);
    }
    const std::vector<Outcome> seen = TRY(measure(sizes));
    known.insert(known.end(), seen.begin(), seen.end());
  }
}

}  // namespace leash::capacity
