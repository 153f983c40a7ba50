// How long a model takes over a call of so many rows, learnt from the calls that it runs.
//
// The time is a level times a shape. The level is the median of the calls since the model
// last changed pace. The shape is learnt from consecutive calls of different sizes, whose ratio
// does not depend on the level, so sizes that are seldom run stay right too.
#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

#include "guard/units.h"

namespace leash::server {

inline constexpr int kMaxBatch = 64;

// No trial times the sizes that a model's own batcher forms, so relays must be tempted to.
inline constexpr double kBatchersRowCost = 0.08;

class Curve {
 public:
  struct Sample {
    Instant ended;
    int rows = 1;
    Duration took{};
    bool cut_short = false;  // It would have taken longer.
  };

  // The first guess is that each further row adds this share of one row's time.
  explicit Curve(double row_cost = 0.25);

  void add(const Sample& sample);
  // Starts the level afresh from this one, and keeps the shape.
  void restart(const Sample& sample);
  // Zero until there is a sample.
  [[nodiscard]] Duration median(int rows) const;
  // How many times as long so many rows take as one.
  [[nodiscard]] double shape(int rows) const;
  // The calls that the level rests on.
  [[nodiscard]] int timed() const { return static_cast<int>(recent_.size()); }

 private:
  static constexpr std::size_t kDoublings = 6;
  static_assert(1 << kDoublings == kMaxBatch);
  using Vector = std::array<double, kDoublings>;
  using Level = std::pair<double, bool>;  // Seconds for one row, and whether it was cut short.

  // How much of each doubling lies between one row and so many.
  static Vector doublings_in(int rows);
  // False if the pair says nothing of it.
  bool learn_shape(const Sample& before, const Sample& after);
  [[nodiscard]] Level level_of(const Sample& sample) const;
  // Of the latest so many samples, in rising order.
  [[nodiscard]] std::vector<Level> levels_of(std::size_t count) const;
  [[nodiscard]] double median_of(const std::vector<Level>& levels) const;
  void keep_latest(std::size_t count);

  std::deque<Sample> recent_;
  std::vector<Level> levels_;  // Theirs, in rising order.
  double level_s_ = 0;
  Vector growth_{};  // Of the time's logarithm, with each doubling of the rows.
  std::array<Vector, kDoublings> covariance_{};
};

}  // namespace leash::server
