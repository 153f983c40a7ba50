#include "relay/strides.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <vector>

#include "base/time.h"

namespace leash::relay {
namespace {

constexpr int kPhases = Strides::kPhases;
constexpr int kSpeeds = Strides::kSpeeds;
using Table = Strides::ByState<double>;

// How many requests a choice looks ahead, and over how many the mean stride is taken.
constexpr int kHorizon = 12;
constexpr int kTurnRequests = 60;
// Strides this far from the joining period are tried, and at most this many on each side.
constexpr Duration kLeeway = 70ms;
constexpr int kMostLeeway = 4;
// The share of answers that never come, however well the pool is.
constexpr double kLostShare = 0.02;
constexpr double kNegligible = 0.002;
// In seconds at top speed. It keeps frames between the usual ones for where they clearly pay.
constexpr double kOvertakingCostS = 0.025;

constexpr Duration kLongestLease = 400ms;
constexpr int kSolvedInRound = 4;
constexpr std::size_t kMostKept = 2048;

int phase_of(Duration lost) {
  const auto nearest = (lost * kPhases + kTickPeriod / 2) / kTickPeriod;
  return static_cast<int>(std::clamp<std::int64_t>(nearest, 0, kPhases - 1));
}

// One stride from one phase: the ticks from the end of a lease to the end of the next.
struct Stride {
  struct Gap {
    double chance;
    Duration length;
  };

  int frames;
  int next_phase;
  Duration span;
  std::vector<Gap> gaps;
  double overtakes = 0;  // The chance that its answer comes first, and the last one is wasted.
};

Stride take_stride(const Strides::Conditions& conditions, int phase, int frames) {
  const Duration step = kTickPeriod / kPhases;
  // From the end of the last lease until the next frame expires.
  const Duration reach = frames * conditions.frame_period + phase * kTickPeriod / kPhases;
  Stride stride{.frames = frames, .span = (reach + step / 2) / kTickPeriod * kTickPeriod};
  stride.next_phase = phase_of(reach - stride.span);
  const Duration apart = frames * conditions.frame_period;
  if (apart < conditions.joining_period) {
    stride.overtakes = std::erfc(to_seconds(apart) / to_seconds(conditions.spread) / 2) / 2;
  }
  double counted = 0;
  for (Duration gap{}; gap < stride.span && counted < 1 - kLostShare - kNegligible;
       gap += kTickPeriod) {
    const double z = to_seconds(gap - reach + conditions.lease) / to_seconds(conditions.spread);
    const double within = (1 - kLostShare) * std::erfc(-z / std::numbers::sqrt2) / 2;
    if (within - counted < kNegligible) continue;
    stride.gaps.push_back({within - counted, gap});
    counted = within;
  }
  stride.gaps.push_back({1 - counted, stride.span});
  return stride;
}

// Where a stride leads from one speed.
struct Outcome {
  int frames = 0;
  int next_phase = 0;
  double distance_s = 0;                     // In seconds at top speed.
  std::array<double, kSpeeds> next_speed{};  // The chance of each.

  [[nodiscard]] double expected(const Table& values) const {
    return std::inner_product(next_speed.begin(), next_speed.end(), values[next_phase].begin(),
                              0.0);
  }
};

Outcome outcome_of(const Stride& stride, const Ramps& ramps, double speed) {
  Outcome outcome{stride.frames, stride.next_phase, -kOvertakingCostS * stride.overtakes};
  for (const auto& [chance, gap] : stride.gaps) {
    const Ramps::Run run = ramps.run(speed, gap, stride.span - gap);
    outcome.distance_s += chance * run.distance_s;
    const double place = run.speed * (kSpeeds - 1);
    const int below = std::min(static_cast<int>(place), kSpeeds - 2);
    outcome.next_speed[below] += chance * (below + 1 - place);
    outcome.next_speed[below + 1] += chance * (place - below);
  }
  return outcome;
}

Strides::ByState<std::vector<Outcome>> choices_in(const Strides::Conditions& conditions) {
  const auto joining = static_cast<int>(conditions.joining_period / conditions.frame_period);
  const int leeway =
      std::clamp(static_cast<int>(kLeeway / conditions.frame_period), 1, kMostLeeway);
  Strides::ByState<std::vector<Outcome>> choices;
  for (int phase = 0; phase < kPhases; ++phase) {
    for (int frames = std::max(1, joining - leeway); frames <= joining + leeway; ++frames) {
      const Stride stride = take_stride(conditions, phase, frames);
      for (int speed = 0; speed < kSpeeds; ++speed) {
        choices[phase][speed].push_back(
            outcome_of(stride, conditions.ramps, speed / (kSpeeds - 1.0)));
      }
    }
  }
  return choices;
}

template <typename Entry>
Table tabulate(Entry entry) {
  Table table;
  for (int phase = 0; phase < kPhases; ++phase) {
    for (int speed = 0; speed < kSpeeds; ++speed) table[phase][speed] = entry(phase, speed);
  }
  return table;
}

Duration rounded(Duration time, Duration unit) { return (time + unit / 2) / unit * unit; }

}  // namespace

Strides::Strides(const Conditions& conditions) : frame_period_(conditions.frame_period) {
  const auto choices = choices_in(conditions);
  ByState<const Outcome*> chosen{};
  // The distance still to come, with ever more requests left. With none, it is the braking.
  Table to_come = tabulate([&](int, int speed) {
    return conditions.ramps.run(speed / (kSpeeds - 1.0), conditions.ramps.to_rest, 0s).distance_s;
  });
  for (int left = 0; left < kHorizon; ++left) {
    to_come = tabulate([&](int phase, int speed) {
      const auto worth = [&](const Outcome& o) { return o.distance_s + o.expected(to_come); };
      chosen[phase][speed] = &*std::ranges::max_element(choices[phase][speed], {}, worth);
      frames_[phase][speed] = chosen[phase][speed]->frames;
      return worth(*chosen[phase][speed]);
    });
  }

  Table frames{};
  for (int left = 0; left < kTurnRequests; ++left) {
    frames = tabulate([&](int phase, int speed) {
      return frames_[phase][speed] + chosen[phase][speed]->expected(frames);
    });
  }
  double from_rest = 0;
  for (const auto& by_speed : frames) from_rest += by_speed[0] / kPhases;
  mean_ = from_seconds(to_seconds(frame_period_) * from_rest / kTurnRequests);
}

Duration Strides::next(Duration lost, double speed) const {
  return frame_period_ * frames_[phase_of(lost)][std::lround(speed * (kSpeeds - 1))];
}

void StrideBook::begin_round(double spread) {
  spread_ = spread;
  allowed_ = kSolvedInRound;
  if (solved_.size() > kMostKept) solved_.clear();
}

std::shared_ptr<const Strides> StrideBook::find(const Cadence& cadence, Duration latency) {
  const Duration joining = cadence.joining_period(latency);
  const Duration lease = cadence.expiry - (cadence.overhead - kTickPeriod / 2) - latency;
  if (joining == 0s || lease > kLongestLease) return nullptr;
  const Duration frame_period = rounded(cadence.frame_period * 3, 1ms) / 3;
  const Strides::Conditions conditions{
      .frame_period = frame_period,
      .joining_period = joining / cadence.frame_period * frame_period,
      .lease = rounded(lease, 2ms),
      .spread = rounded(from_seconds(spread_ * to_seconds(latency)), 4ms) + 2ms,
      .ramps = cadence.ramps};
  if (const auto found = solved_.find(conditions); found != solved_.end()) return found->second;
  if (allowed_ == 0) return nullptr;
  --allowed_;
  return solved_[conditions] = std::make_shared<Strides>(conditions);
}

Duration StrideBook::period(const Cadence& cadence, Duration latency) {
  const auto strides = find(cadence, latency);
  return strides != nullptr ? strides->mean() : cadence.joining_period(latency);
}

}  // namespace leash::relay
