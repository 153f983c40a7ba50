#include "relay/timing/latency.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>

namespace leash::relay {
namespace {

// What is believed before any call, and how many calls that belief is worth.
constexpr double kFirstSpread = 0.12;
constexpr double kFirstLostShare = 0.02;
constexpr double kFirstCalls = 60;
constexpr double kMemoryCalls = 1000;
constexpr double kPromptly = 1.2;
constexpr int kLuckCalls = 20;
constexpr double kTooLucky = 0.25;
constexpr double kQuartilesApart = 1.349;  // Standard deviations, on a normal curve.

}  // namespace

LatencyShape::LatencyShape() {
  double below = 0;
  for (std::size_t bin = 0; bin < kBins; ++bin) {
    const double z = std::log(static_cast<double>(bin + 1) / kBinsEach) / kFirstSpread;
    const double share = (1 - kFirstLostShare) * std::erfc(-z / std::numbers::sqrt2) / 2;
    counts_[bin] = kFirstCalls * (share - below);
    below = share;
  }
  counts_.back() = kFirstCalls * kFirstLostShare;
  added_ = 1;
  refresh();
}

void LatencyShape::add(double times) {
  luck_.add((times <= kPromptly ? 1 : 0) - within(kPromptly), kLuckCalls);
  // Calls keep doing far better than it says, so it is of a bad spell that has passed.
  if (luck_.get() > kTooLucky) *this = {};
  ++counts_[static_cast<std::size_t>(std::min<double>(times * kBinsEach, kBins))];
  ++added_;
}

// It would have ended as other calls did that took so long.
void LatencyShape::add_longer_than(double times) {
  const auto longer = std::span(counts_).subspan(
      static_cast<std::size_t>(std::min<double>(times * kBinsEach + 1, kBins)));
  const double sum = std::accumulate(longer.begin(), longer.end(), 0.0);
  if (sum < 1e-3) return add_failure();
  if (times > kPromptly) luck_.add(-within(kPromptly), kLuckCalls);
  for (double& count : longer) count += count / sum;
  ++added_;
}

void LatencyShape::add_failure() { add(kBins); }

void LatencyShape::refresh() {
  if (added_ == 0) return;
  const double total = std::accumulate(counts_.begin(), counts_.end(), 0.0);
  for (std::size_t bin = 0; bin < kBins; ++bin)
    below_[bin + 1] = below_[bin] + counts_[bin] / total;
  for (double& count : counts_) count *= std::min(1.0, kMemoryCalls / total);
  added_ = 0;
  const auto quantile = [&](double share) {
    return static_cast<double>(std::ranges::lower_bound(below_, share * below_.back()) -
                               below_.begin()) /
           kBinsEach;
  };
  least_ = quantile(0.002);
  spread_ = std::log((quantile(0.75) + 1e-3) / (quantile(0.25) + 1e-3)) / kQuartilesApart;
}

}  // namespace leash::relay
