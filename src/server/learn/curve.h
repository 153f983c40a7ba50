// How long a model takes over a call of so many rows, learnt from the calls that it runs.
//
// The time's logarithm is a level, plus a growth for each doubling of the rows. One Kalman filter
// learns them all. A change of pace moves only the level, so sizes that are seldom run stay right.
#pragma once

#include <array>
#include <cstddef>
#include <deque>

#include "base/fading_mean.h"
#include "units/units.h"

namespace leash::server {

inline constexpr int kMaxBatch = 64;

class Curve {
 public:
  // No trial times the sizes that a model's own batcher forms, and relays never try one that is
  // priced too high. So a `hopeful` curve starts low, and sizes that are not run sink back to that.
  explicit Curve(bool hopeful = false);

  // A call that was `cut_short` would have taken longer.
  void add(Instant now, int rows, Duration took, bool cut_short = false);
  // The next call starts the level afresh.
  void forget_pace();
  // Zero until there is a call.
  [[nodiscard]] Duration median(int rows) const;
  // The least that the median may well be, for a size that has seldom or never been timed.
  [[nodiscard]] Duration least_median(int rows) const;
  // How many times as long so many rows take as one.
  [[nodiscard]] double shape(int rows) const;
  // The calls that the level rests on.
  [[nodiscard]] int timed() const { return timed_; }

 private:
  static constexpr std::size_t kTerms = 7;
  static_assert(1 << (kTerms - 1) == kMaxBatch);
  using Vector = std::array<double, kTerms>;
  struct Call {
    Instant ended;
    Vector parts;
    double log_s;
  };

  // How much of each term is in a call of so many rows.
  static Vector parts_of(int rows);
  [[nodiscard]] Vector covariance_with(const Vector& parts) const;
  void learn(const Call& call);
  // By how much the latest calls were slower than the curve, in the median.
  [[nodiscard]] double median_surprise() const;

  bool hopeful_;
  Vector terms_{};
  Vector guess_{};
  std::array<Vector, kTerms> covariance_{};
  std::deque<Call> latest_;
  FadingMean<> scatter_;  // How far one call's logarithm lies from the last, in the mean.
  int timed_ = 0;
};

}  // namespace leash::server
