// The trials that prove one size of batch. They tell every two of its places apart, and test each
// trait of the examples.
#pragma once

#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/random.h"
#include "server/proof/examples.h"

namespace leash::server {

class Qualification {
 public:
  Qualification(int size, std::vector<Witness> witnesses, bool needs_order);

  // The witnesses' examples come first, and `others` fill the rest.
  [[nodiscard]] ExampleRows next_trial(ExampleRows others, Random& random) const;
  // Takes a trial in which no row was wrong.
  void take(const ExampleRows& trial, std::span<const Answer> got, const Likeness& likeness);

  [[nodiscard]] int size() const { return size_; }
  [[nodiscard]] int trials() const { return trials_; }
  [[nodiscard]] bool is_complete() const;
  // Its trials have ceased to show more.
  [[nodiscard]] bool is_stalled() const { return idle_trials_ == kMostIdleTrials; }
  [[nodiscard]] const std::vector<Trait>& tested() const { return tested_; }
  [[nodiscard]] const ExampleRows& passed() const { return passed_; }

 private:
  static constexpr int kMostIdleTrials = 8;

  using Pairs = std::set<std::pair<std::size_t, std::size_t>>;  // Of places.

  int size_;
  Pairs untold_;  // By their plans.
  std::vector<std::pair<Witness, Pairs>> untold_by_name_;
  std::vector<Witness> untested_;
  std::vector<Trait> tested_;
  ExampleRows passed_;
  int trials_ = 0;
  int idle_trials_ = 0;  // In a row.
};

}  // namespace leash::server
