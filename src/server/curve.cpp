#include "server/curve.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/time.h"

namespace leash::server {
namespace {

constexpr std::size_t kMostTimes = 128;
constexpr Duration kTimesLast = 2min;
// The latest calls show a change of pace. If the model is seldom called, they are few.
constexpr std::size_t kMostLatest = 11;
constexpr std::size_t kLeastLatest = 3;
constexpr Duration kLately = 10s;
constexpr double kChangeOfPace = 1.18;
constexpr double kNear = 1.3498588075760032;  // A ratio, whose logarithm is 0.3.

// Variances of logarithms, for the Kalman filter that learns the shape.
constexpr double kSharedDoubt = 0.2 * 0.2;  // At first, of all doublings together.
constexpr double kOwnDoubt = 0.1 * 0.1;     // And of each alone.
constexpr double kPairNoise = 0.17 * 0.17;
constexpr double kDrift = 0.002 * 0.002;  // With each pair.

double dot(const auto& a, const auto& b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
}

// The geometric mean of the times near the median varies less than the median itself.
double steadied(const std::vector<std::pair<double, bool>>& levels, double median_s) {
  double product = 1;
  int near = 0;
  for (const auto& [level_s, cut_short] : levels) {
    const double ratio = level_s / median_s;
    if (ratio > kNear || ratio * kNear < 1) continue;
    if (cut_short) return median_s;
    product *= ratio;
    ++near;
  }
  return median_s * std::pow(product, 1.0 / near);
}

}  // namespace

Curve::Curve(double row_cost) {
  const auto guess = [&](std::size_t doublings) { return 1 + row_cost * ((1 << doublings) - 1); };
  for (std::size_t i = 0; i < kDoublings; ++i) {
    growth_[i] = std::log(guess(i + 1) / guess(i));
    covariance_[i].fill(kSharedDoubt);
    covariance_[i][i] += kOwnDoubt;
  }
}

void Curve::add(const Sample& sample) {
  if (sample.took <= 0s) return;
  const bool reshaped = !recent_.empty() && learn_shape(recent_.back(), sample);
  recent_.push_back(sample);
  if (reshaped) {
    levels_ = levels_of(recent_.size());
  } else {
    levels_.insert(std::ranges::upper_bound(levels_, level_of(sample)), level_of(sample));
  }
  const auto since = [&](Duration age, std::size_t most) {
    const auto first = std::ranges::lower_bound(recent_, sample.ended - age, {}, &Sample::ended);
    return std::clamp(static_cast<std::size_t>(recent_.end() - first), kLeastLatest, most);
  };
  keep_latest(since(kTimesLast, kMostTimes));
  const std::size_t latest = since(kLately, kMostLatest);
  if (recent_.size() > latest) {
    const double ratio = median_of(levels_of(latest)) / level_s_;
    // Only the later half of them is surely from after the change.
    if (ratio > kChangeOfPace || ratio < 1 / kChangeOfPace) keep_latest(latest / 2 + 1);
  }
  level_s_ = median_of(levels_);
}

void Curve::restart(const Sample& sample) {
  keep_latest(0);
  add(sample);
}

void Curve::keep_latest(std::size_t count) {
  for (; recent_.size() > count; recent_.pop_front()) {
    levels_.erase(std::ranges::lower_bound(levels_, level_of(recent_.front())));
  }
}

Duration Curve::median(int rows) const { return from_seconds(level_s_ * shape(rows)); }

Curve::Vector Curve::doublings_in(int rows) {
  Vector parts;
  double left = std::log2(rows);
  for (double& part : parts) left -= part = std::min(left, 1.0);
  return parts;
}

double Curve::shape(int rows) const {
  return rows == 1 ? 1 : std::exp(dot(growth_, doublings_in(rows)));
}

bool Curve::learn_shape(const Sample& before, const Sample& after) {
  if (before.rows == after.rows || before.cut_short || after.cut_short) return false;
  Vector step;
  std::ranges::transform(doublings_in(after.rows), doublings_in(before.rows), step.begin(),
                         std::minus());
  Vector gain;
  std::ranges::transform(covariance_, gain.begin(), [&](auto& row) { return dot(row, step); });
  const double variance = dot(gain, step) + kPairNoise;
  // A call from the heavy tail counts for no more than an ordinary slow one.
  const double most = 2 * std::sqrt(variance);
  const double surprise = std::clamp(
      std::log(to_seconds(after.took) / to_seconds(before.took)) - dot(growth_, step), -most, most);
  for (std::size_t i = 0; i < kDoublings; ++i) {
    growth_[i] = std::max(0.0, growth_[i] + gain[i] * surprise / variance);
    for (std::size_t j = 0; j < kDoublings; ++j) covariance_[i][j] -= gain[i] * gain[j] / variance;
    if (covariance_[i][i] < kOwnDoubt) covariance_[i][i] += kDrift;
  }
  return true;
}

Curve::Level Curve::level_of(const Sample& sample) const {
  return {to_seconds(sample.took) / shape(sample.rows), sample.cut_short};
}

std::vector<Curve::Level> Curve::levels_of(std::size_t count) const {
  std::vector<Level> levels(count);
  std::transform(recent_.end() - static_cast<std::ptrdiff_t>(count), recent_.end(), levels.begin(),
                 [this](const Sample& sample) { return level_of(sample); });
  std::ranges::sort(levels);
  return levels;
}

// The Kaplan-Meier median. If most calls were cut short, the longest is all that is known.
double Curve::median_of(const std::vector<Level>& levels) const {
  double running = 1;
  auto left = static_cast<double>(levels.size());
  for (const auto& [level_s, cut_short] : levels) {
    if (!cut_short) running *= 1 - 1 / left;
    --left;
    if (running < 0.5 + 1e-9) return steadied(levels, level_s);
  }
  return std::max(level_s_, levels.back().first);
}

}  // namespace leash::server
