// How long calls take, as a distribution that is learnt from their outcomes.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <memory>

#include "base/fading_mean.h"
#include "relay/timing/lanes.h"

namespace leash::relay {

// Times are multiples of a typical call's, so the shape outlasts a change of pace or batch size.
class LatencyShape {
 public:
  LatencyShape();

  void add(double times);
  // The call was given up after this long.
  void add_longer_than(double times);
  void add_failure();
  // Brings within() and spread() up to date.
  void refresh();

  // The share of calls that have given a usable answer by then.
  [[nodiscard]] double within(double times) const {
    const double place = std::clamp<double>(times * kBinsEach, 0, kBins - 1e-6);
    const auto bin = static_cast<int>(place);
    return below_[bin] + (place - bin) * (below_[bin + 1] - below_[bin]);
  }
  [[nodiscard]] Lanes within(Lanes times) const {
    const Lanes place = at_most(at_least(times * kBinsEach, 0), kBins - 1e-3F);
    const auto bin = __builtin_convertvector(place, WholeLanes);
    const auto below = [&](WholeLanes at) {
      const auto of = [&](int lane) { return static_cast<float>(below_[at[lane]]); };
      return Lanes{of(0), of(1), of(2), of(3)};
    };
    return below(bin) +
           (place - __builtin_convertvector(bin, Lanes)) * (below(bin + 1) - below(bin));
  }
  // Hardly any answers sooner.
  [[nodiscard]] double least() const { return least_; }
  // The standard deviation of the logarithm, judged by the quartiles.
  [[nodiscard]] double spread() const { return spread_; }

 private:
  static constexpr std::size_t kBinsEach = 64;
  static constexpr std::size_t kBins = 5 * kBinsEach;

  // The last count is of calls that never answered.
  std::array<double, kBins + 1> counts_{};
  std::array<double, kBins + 1> below_{};
  double added_ = 0;   // Since the last refresh.
  FadingMean<> luck_;  // The recent share of prompt answers, less the share that was expected.
  double least_ = 0;
  double spread_ = 0;
};

struct Latency {
  std::shared_ptr<const LatencyShape> shape;
  double typical_s = 0;

  [[nodiscard]] double within(double time_s) const {
    return shape->within(time_s * (1 / typical_s));
  }
};

}  // namespace leash::relay
