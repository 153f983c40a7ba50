#include "server/batch_proof.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace leash::server {
namespace {

constexpr std::size_t kMostExamples = 16;
constexpr std::size_t kLeastRepeats = 4;
constexpr std::size_t kMostMeasures = 16;
constexpr int kMostPatience = 1024;
// Of an answer's size. Kernels for other batch sizes round differently, in as few as 8 bits.
constexpr double kCoarse = 0.03;
constexpr double kFine = 1e-5;
constexpr double kNoiseMargin = 4;

// The shorter one goes on with zeros.
double distance(std::span<const float> a, std::span<const float> b = {}) {
  double sum = 0;
  for (std::size_t i = 0; i < std::max(a.size(), b.size()); ++i) {
    sum += std::pow((i < a.size() ? a[i] : 0.0) - (i < b.size() ? b[i] : 0.0), 2);
  }
  return std::sqrt(sum);
}

void insert(std::vector<double>& sorted, double value) {
  if (sorted.size() < kMostMeasures) sorted.insert(std::ranges::upper_bound(sorted, value), value);
}

double quantile(const std::vector<double>& sorted, std::size_t one_in) {
  return sorted.empty() ? 0 : sorted[(sorted.size() - 1) / one_in];
}

// Empty unless it could drive.
std::vector<float> answer_in(const RowOutput& output) {
  if (!output) return {};
  std::vector<float> answer(output->values().begin(), output->values().end());
  return std::isfinite(distance(answer)) ? answer : std::vector<float>();
}

}  // namespace

bool BatchProof::admit(std::span<const ModelRow> rows, const ModelOutputs& outputs) {
  if (most_rows_ == 1) return true;
  check_version(outputs);
  if (std::ssize(rows) > rows_) return false;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    Answer answer = answer_in(outputs[row]);
    // Until the first example has been repeated, any difference may be noise.
    if (answer.empty() || (!knows_noise() && !examples_.empty())) continue;
    if (distance(answer) > 0) insert(sizes_, distance(answer));
    answers_ = std::min(answers_ + 1, kMostPatience);
    if (!varied_ && !examples_.empty()) {
      const double apart = distance(answer, examples_.front().answer);
      varied_ = apart > tolerance(kCoarse);
      // What was proved while all answers were alike says little of the order of rows.
      if (varied_ || (examples_.size() == 1 && apart > tolerance(kFine))) {
        examples_.resize(1);
        trial_.clear();
        size_ = 0;
        repeat_ = 0;
        answers_ = 0;
        rows_ = 1;
        if (rows.size() > 1) {
          varied_ = false;
          patience_ = std::min(4 * patience_, kMostPatience);
          return false;
        }
      }
    }
    if (examples_.size() < kMostExamples && is_new(answer)) {
      examples_.push_back({rows[row].observation, std::move(answer)});
    }
  }
  return true;
}

void BatchProof::start_over() { *this = BatchProof(most_rows_); }

bool BatchProof::check_version(const ModelOutputs& outputs) {
  const auto answered = std::ranges::find(outputs, true, &RowOutput::has_value);
  if (answered == outputs.end() || (*answered)->version().name() == version_) return true;
  start_over();
  version_ = (*answered)->version().name();
  return false;
}

std::vector<ModelRow> BatchProof::next_trial(int size) {
  trial_.clear();
  if (examples_.empty() || (!must_repeat_ && !varied_ && answers_ < patience_)) return {};
  // If noise is what makes all answers alike, that must be sure.
  if (!varied_ && tolerance(0) > 0 && repeats_.size() < kMostMeasures) must_repeat_ = true;
  if (std::exchange(size_, size) != size) {
    digit_ = 1;
    passed_once_ = false;
  }
  if (digit_ == 1) base_ = examples_.size();
  // No row has the example that it had in the last trial, in case the model keeps old answers.
  ++trials_;
  for (std::size_t row = 0; std::cmp_less(row, must_repeat_ ? 1 : size); ++row) {
    trial_.push_back(must_repeat_ ? repeat_ : (row / digit_ + trials_) % base_);
  }
  std::vector<ModelRow> rows;
  rows.reserve(trial_.size());
  for (const std::size_t example : trial_) {
    rows.push_back({.observation = examples_[example].observation});
  }
  return rows;
}

Result<bool> BatchProof::judge(const ModelOutputs& outputs) {
  if (!check_version(outputs) || trial_.empty()) return false;
  const std::size_t digit = std::exchange(digit_, 1);
  const bool passed_before = std::exchange(passed_once_, false);
  const bool was_proved = size_ <= rows_;
  for (std::size_t row = 0; row < trial_.size(); ++row) {
    Answer answer = answer_in(outputs[row]);
    if (answer.empty()) {
      if (was_proved) rows_ = std::max(1, size_ / 2);
      // It may no longer take one of the frames, so each goes alone in turn.
      repeat_ = (repeat_ + 1) % examples_.size();
      if (std::exchange(must_repeat_, true)) start_over();
      return fail(
          "row {} of {} got {}", row + 1, outputs.size(),
          outputs[row] ? "an empty plan, or NaN" : "no answer: " + outputs[row].error().message);
    }
    if (must_repeat_) {
      take_repeat(std::move(answer));
      return false;
    }
    if (const Result<> own = compare(answer, trial_[row]); !own) {
      // The example may have been a freak, or the model more random than it seemed.
      must_repeat_ = true;
      repeat_ = trial_[row];
      if (was_proved) start_over();
      return fail("row {} of {} got {}", row + 1, outputs.size(), own.error().message);
    }
  }
  if (base_ > 1 && std::cmp_less(digit * base_, size_)) {
    digit_ = digit * base_;
    return false;
  }
  // With two rows, one freak answer that matches a freak example could pass by luck.
  passed_once_ = size_ == 2 && !passed_before;
  if (passed_once_) return false;
  rows_ = std::max(rows_, size_);
  return true;
}

void BatchProof::take_repeat(Answer answer) {
  Example example = std::move(examples_[repeat_]);
  examples_.erase(examples_.begin() + static_cast<std::ptrdiff_t>(repeat_));
  // An answer that came under suspicion is no fair sample of the noise, but the next one is.
  const double apart = distance(answer, example.answer);
  const bool had_strayed = strayed_;
  strayed_ = !had_strayed && apart > tolerance(kCoarse);
  if (!strayed_) insert(repeats_, apart);
  // It may have stood out only by a freak answer, or have no one answer at all.
  if (examples_.empty() || (!had_strayed && is_new(answer))) {
    examples_.push_back({std::move(example.observation), std::move(answer)});
  } else {
    strayed_ = false;
  }
  varied_ = varied_ && examples_.size() > 1;
  repeat_ = examples_.size() - 1;
  must_repeat_ = strayed_ || !knows_noise();
}

bool BatchProof::knows_noise() const {
  return !repeats_.empty() && (repeats_.front() == 0 || repeats_.size() >= kLeastRepeats);
}

// Freak answers must not make all others seem alike, so neither part rests on the largest.
double BatchProof::tolerance(double rounding) const {
  return rounding * quantile(sizes_, 2) + kNoiseMargin * quantile(repeats_, 4);
}

bool BatchProof::is_new(const Answer& answer) const {
  return std::ranges::all_of(
      examples_, [&, alike = tolerance(varied_ ? kCoarse : kFine)](const Example& example) {
        return distance(answer, example.answer) > alike;
      });
}

Result<> BatchProof::compare(const Answer& answer, std::size_t own) const {
  const Answer& expected = examples_[own].answer;
  const double off = distance(answer, expected);
  const double alike = tolerance(kCoarse);
  if (off > 0 && distance(answer) == 0) return fail("zeros in place of its answer");
  for (const Example& other : examples_) {
    // Rounding could carry it some way toward an answer that is much like its own.
    const double apart = distance(other.answer, expected);
    if ((apart > alike ? 2 : 16) * distance(answer, other.answer) < off) {
      return fail("another row's answer");
    }
  }
  if (off > 2 * std::max(alike, kCoarse * distance(expected))) {
    return fail("an answer that is not the one that its frame got before");
  }
  return {};
}

}  // namespace leash::server
