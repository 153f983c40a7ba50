// Finds out by trial calls how many rows a model takes in one call, and how many calls it really
// runs at once. It only says which trial comes next, and is told how long its calls took.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "guard/units.h"

namespace leash::server {

// No answer is of use later than this after its request.
inline constexpr Duration kLongestBudget = 500ms;

// How a model is best used.
struct Shape {
  int slots = 1;
  int rows = 1;  // The most in one slot's call.
  // The model takes only single calls, and merges them itself. A slot's rows go to it together,
  // each as a call of its own.
  bool fan_out = false;
  // Its batcher starts on the first of them and does not wait for the rest, unless it is busy. So
  // the slot takes its next call just before the last one ends.
  bool overlap = false;

  bool operator==(const Shape&) const = default;
};

// So many calls, started together, of so many rows each.
struct Trial {
  int calls = 1;
  int rows = 1;
};

class Survey {
 public:
  Survey(int most_calls, int most_rows);

  // None once shape() is known.
  [[nodiscard]] std::optional<Trial> next() const;
  // Takes the times of the calls of next() that succeeded, shortest first.
  void report(const std::vector<Duration>& times);
  // Until the end, what is not known is taken on trust.
  [[nodiscard]] Shape shape() const { return shape_; }

 private:
  enum class Stage : std::uint8_t { kAlone, kRows, kBurst, kDone };

  void report_rows(std::optional<Duration> took);
  void report_burst(const std::vector<Duration>& times);
  void judge_bursts();
  void narrow(int slots);
  // Goes on to a wider burst, if there is one.
  void widen();
  [[nodiscard]] bool last_calls_end_together() const;

  int most_calls_;
  Shape shape_;
  Stage stage_ = Stage::kAlone;
  std::vector<double> alone_;  // Logarithms of the times of single calls that had the model alone.

  bool rows_known_;
  int rows_ = 1;  // Of the next trial.
  int rows_taken_ = 1;
  int passes_ = 0;  // Through the sizes.
  Duration spent_{};
  bool failed_once_ = false;

  int proven_ = 1;                           // So many calls have been seen to run at once.
  int width_ = 1;                            // Of the next burst.
  std::vector<std::vector<double>> bursts_;  // Of `width_` calls. Logarithms, sorted.
};

}  // namespace leash::server
