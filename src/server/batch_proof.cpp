#include "server/batch_proof.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace leash::server {
namespace {

constexpr std::size_t kMostExamples = 16;
constexpr std::size_t kMostRepeats = 16;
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
    if (answer.empty() || (noise_.empty() && !examples_.empty())) continue;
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
  if (std::exchange(size_, size) != size || digit_ == 1) {
    base_ = examples_.size();
    digit_ = 1;
  }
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
    if (std::exchange(must_repeat_, false)) {
      const double noise = distance(answer, examples_[repeat_].answer);
      if (noise_.size() < kMostRepeats) {
        noise_.insert(std::ranges::upper_bound(noise_, noise), noise);
      }
      examples_[repeat_].answer = std::move(answer);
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
  rows_ = std::max(rows_, size_);
  return true;
}

double BatchProof::tolerance(double rounding) const {
  double largest = 0;
  for (const Example& example : examples_) largest = std::max(largest, distance(example.answer));
  return rounding * largest + (noise_.empty() ? 0 : kNoiseMargin * noise_[noise_.size() / 2]);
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
    if (apart > tolerance(kFine) &&
        (apart > alike ? 2 : 16) * distance(answer, other.answer) < off) {
      return fail("another row's answer");
    }
  }
  if (off > 2 * alike) return fail("an answer that is not the one that its frame got before");
  return {};
}

}  // namespace leash::server
