#include "server/survey.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/time.h"
#include "server/curve.h"

namespace leash::server {
namespace {

// Each size of batch or burst is this many times the last, so a trial takes a few calls' time.
constexpr int kGrowth = 4;
// The sizes are run again, for a better first curve, while that is cheap.
constexpr int kMostPasses = 3;
constexpr Duration kTimeForPasses = 450ms;

constexpr std::size_t kMostBursts = 8;
// A call that waited for another takes twice as long. These are logarithms of ratios.
constexpr double kWaited = 0.4;
constexpr double kNoSlower = 0.15;
constexpr double kTogether = 0.15;
constexpr double kWildest = 0.6;
constexpr double kUsualNoise = 0.2;  // Assumed, until the model has shown its own.

double mean(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

double lower_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

// The standard deviation of a call's time. One from the heavy tail counts as merely slow. A call's
// place in a burst hides whether it waited, so bursts are compared place by place.
double noise_in(const std::vector<double>& alone, const std::vector<std::vector<double>>& bursts) {
  double weight = 2;
  double squares = weight * kUsualNoise * kUsualNoise;
  const auto add = [&](const std::vector<double>& values, double scale, double share) {
    const double middle = mean(values);
    for (const double value : values) {
      squares += share * std::min(scale * (value - middle) * (value - middle), kWildest * kWildest);
    }
    weight += share * static_cast<double>(values.size() - 1);
  };
  add(alone, 1, 1);
  const std::size_t width = bursts.front().size();
  std::vector<double> place(bursts.size());
  for (std::size_t i = 0; i < width; ++i) {
    std::ranges::transform(bursts, place.begin(), [&](const auto& burst) { return burst[i]; });
    add(place, static_cast<double>(width) / 2, 2 / static_cast<double>(width));
  }
  return std::sqrt(squares / weight);
}

double count_within(const std::vector<double>& sorted, double limit) {
  return static_cast<double>(std::ranges::upper_bound(sorted, limit) - sorted.begin());
}

// A much larger batch might still be in time.
bool is_quick(Duration time) { return time < kLongestBudget / 2; }

double log_of(Duration time) { return std::log(to_seconds(std::max(time, Duration(1ms)))); }

}  // namespace

Survey::Survey(int most_calls, int most_rows)
    : most_calls_(most_calls), shape_{most_calls, most_rows}, rows_known_(most_rows == 1) {
  if (most_calls == 1 && most_rows == 1) stage_ = Stage::kDone;
}

std::optional<Trial> Survey::next() const {
  if (stage_ == Stage::kDone) return std::nullopt;
  return Trial{.calls = stage_ == Stage::kBurst ? width_ : 1,
               .rows = stage_ == Stage::kRows ? rows_ : 1};
}

void Survey::report(const std::vector<Duration>& times) {
  const bool whole = std::ssize(times) == next().value_or(Trial{}).calls;
  // One failure may be chance.
  if (!whole && !std::exchange(failed_once_, true)) return;
  failed_once_ = false;
  if (stage_ == Stage::kRows) return report_rows(whole ? std::optional(times[0]) : std::nullopt);
  if (stage_ == Stage::kBurst) return report_burst(times);
  if (!whole) {
    // A model that fails the trial input cannot be surveyed, and is taken at its config's word.
    stage_ = Stage::kDone;
    return;
  }
  alone_.push_back(log_of(times[0]));
  spent_ += times[0];
  if (!rows_known_) {
    rows_ = std::min(is_quick(times[0]) ? kGrowth : 2, shape_.rows);
    stage_ = Stage::kRows;
  } else if (width_ == 1) {
    widen();
  } else {
    stage_ = Stage::kBurst;
  }
}

void Survey::report_rows(std::optional<Duration> took) {
  if (took) {
    rows_taken_ = std::max(rows_taken_, rows_);
    spent_ += *took;
    if (rows_ < shape_.rows && is_quick(*took)) {
      rows_ = std::min(rows_ * kGrowth, shape_.rows);
      return;
    }
  } else {
    // Limits are mostly powers of two, and a few rows less than the limit cost little.
    rows_ = shape_.rows = std::max(rows_ / 2, std::min(rows_taken_, rows_ - 1));
    if (rows_ > rows_taken_) return;
  }
  rows_known_ = ++passes_ == kMostPasses || spent_ > kTimeForPasses || shape_.rows == 1;
  stage_ = Stage::kAlone;
  if (rows_known_) widen();
}

void Survey::widen() {
  proven_ = width_;
  bursts_.clear();
  if (width_ >= most_calls_) {
    shape_.slots = width_;
    stage_ = Stage::kDone;
  } else if (alone_.size() < 2 && spent_ < kTimeForPasses / 2) {
    stage_ = Stage::kAlone;
  } else {
    width_ = std::min(width_ * kGrowth, most_calls_);
    stage_ = Stage::kBurst;
  }
}

void Survey::report_burst(const std::vector<Duration>& times) {
  if (std::ssize(times) < width_) {
    // The model turns away what it cannot hold.
    most_calls_ = std::max(proven_, static_cast<int>(times.size()));
    width_ = proven_;
    return widen();
  }
  std::vector<double>& burst = bursts_.emplace_back(times.size());
  std::ranges::transform(times, burst.begin(), log_of);
  judge_bursts();
}

// A sequential test of whether calls in a burst take longer than calls alone. It is quick to say
// no, since a model that then falls behind is surveyed again, and slow to take slots away.
void Survey::judge_bursts() {
  const double usual = lower_median(alone_);
  const auto rounds = static_cast<double>(bursts_.size());
  double slower = -mean(alone_);
  double prompt = 0;  // Calls of a burst that did not wait.
  for (const std::vector<double>& burst : bursts_) {
    slower += mean(burst) / rounds;
    prompt += count_within(burst, usual + kWaited) / rounds;
  }
  const double samples = 1 / (1 / static_cast<double>(alone_.size()) + 1 / (rounds * width_));
  const double score = slower * std::sqrt(samples) / noise_in(alone_, bursts_);
  const bool last = bursts_.size() == kMostBursts;
  const bool counts_agree = std::abs(prompt - std::round(prompt)) < 0.35;
  const bool merges = last_calls_end_together();
  // A heavy tail can raise the mean, but leaves most calls prompt.
  const bool queues = merges || prompt <= 0.52 * width_;
  const bool sure = (rounds >= 2 || prompt == 1) && score > 5 && (counts_agree || merges);
  if (queues && (last ? score > 3.5 : sure)) {
    return narrow(std::max(1, static_cast<int>(std::lround(prompt))));
  }
  if ((alone_.size() > 1 && slower < kNoSlower && prompt >= 0.85 * width_) ||
      (rounds >= 3 && score < 1.5) || last) {
    // These calls too had the model as if alone.
    for (const auto& burst : bursts_) alone_.insert(alone_.end(), burst.begin(), burst.end());
    return widen();
  }
  stage_ = Stage::kAlone;
}

void Survey::narrow(int slots) {
  stage_ = Stage::kDone;
  const bool merges = last_calls_end_together();
  shape_.slots = merges ? 1 : slots;
  shape_.fan_out = merges && shape_.rows == 1;
  shape_.overlap = shape_.fan_out && std::ranges::any_of(bursts_, [](const auto& burst) {
                     return burst.back() - burst.front() >= kTogether;
                   });
  if (shape_.fan_out) shape_.rows = std::min(most_calls_ / (shape_.overlap ? 2 : 1), kMaxBatch);
}

// The mark of a batcher. The first call may have started before the others came.
bool Survey::last_calls_end_together() const {
  const auto together = [first = width_ > 2 ? 1 : 0](const auto& burst) {
    return burst.back() - burst[first] < kTogether;
  };
  return width_ > 2 ? std::ranges::any_of(bursts_, together)
                    : std::ranges::all_of(bursts_, together);
}

}  // namespace leash::server
