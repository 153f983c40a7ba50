#include "relay/timing/gain.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "guard/limits.h"

namespace leash::relay {
namespace {

constexpr double kNegligible = 0.003;
// A plan that leaves a gap jolts the load, and is worth this much less.
constexpr double kJoltCost = 0.11;
constexpr double kPlainlyFailed = 1.25;  // Times a typical call.
// Only a frame that is stamped in the future has a longer window.
constexpr double kMostTicks = 2 * to_seconds(guard::kMaxAcceptWithin) / kTickS;

// A plan that starts at `starts_s` and drives until `ends_s`.
inline Gain extend(const Ramps& ramps, const Lease& before, double starts_s, double ends_s) {
  const double gap_s = std::max(0.0, starts_s - before.ends_s);
  const double drives_s = ends_s - before.ends_s - gap_s;
  if (drives_s < kTickS / 2) return {};
  const double from = std::max(0.0, before.speed - ramps.brake * gap_s);
  const double to = std::min(1.0, from + ramps.accel * drives_s);
  const double distance = to * drives_s - (to - from) * (to - from) * (0.5 / ramps.accel) +
                          (to * to - from * from) * (0.5 / ramps.brake);
  return {1, gap_s > kTickS / 2 ? distance * (1 - kJoltCost) : distance, to};
}

}  // namespace

Gain expect_gain(const Ramps& ramps, const Lease& before, const Attempt& attempt, double waited_s) {
  const auto& [window, ready_s, latency] = attempt;
  const double known = latency.within(waited_s);
  const double in_time = latency.within(window.last_start_s - ready_s);
  Gain gain;
  if (in_time - known < kNegligible) return gain;
  // Plans that come before the lease in force has ended all add the same.
  const double first_s =
      std::max(before.ends_s, ready_s + latency.shape->least() * latency.typical_s);
  double counted = known;
  const double early = std::floor((window.last_start_s - first_s) / kTickS + 0.5);
  for (auto ticks = static_cast<int>(std::min(kMostTicks, std::max(0.0, early)));
       ticks >= 0 && in_time - counted >= kNegligible; --ticks) {
    const double starts_s = window.last_start_s - ticks * kTickS;
    const double share = latency.within(starts_s - ready_s) - counted;
    if (share <= 0) continue;
    counted += share;
    gain.add(extend(ramps, before, starts_s, window.ends_s), share * (1 / (1 - known)));
  }
  return gain;
}

double speed_after(const Ramps& ramps, const Lease& before, const Window& window, double ready_s) {
  const double ticks = std::max(1.0, std::floor((window.ends_s - ready_s) / kTickS));
  const Gain gain = extend(ramps, before, window.ends_s - ticks * kTickS, window.ends_s);
  return gain.chance > 0 ? gain.speed : before.speed;
}

double gain_of_retry(const Ramps& ramps, const Lease& before, const Attempt& attempt,
                     double frame_period_s) {
  const double asked_s =
      attempt.ready_s + kPlainlyFailed * attempt.latency.typical_s + frame_period_s / 2;
  return extend(ramps, before, asked_s + attempt.latency.typical_s, attempt.window.ends_s).distance;
}

}  // namespace leash::relay
