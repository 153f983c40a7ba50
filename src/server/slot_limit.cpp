#include "server/slot_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/time.h"
#include "server/model.h"

namespace leash::server {
namespace {

constexpr std::size_t kMostSamples = 24;
constexpr std::size_t kSamplesForAQueue = 3;
constexpr std::size_t kSamplesForNone = 8;
constexpr Duration kMemory = 20s;
// A failed try costs a few calls, so the rest before one is counted in calls too.
constexpr int kCallsOfFirstRest = 100;
constexpr Duration kShortestRest = 2s;
constexpr Duration kLongestRest = 5min;
constexpr double kMeanOverMiddle = 1.04;  // Of call times.
constexpr double kMedianError = 1.25;     // Over that of a mean.
constexpr double kHarmlessWaitS = 0.02;
// Logarithms of ratios of times.
constexpr double kHarmless = 0.2;
constexpr double kCutShortBy = 0.3;
constexpr double kUsualNoise = 0.2;  // Assumed, until the model has shown its own.

template <typename Range, typename Value = std::identity>
double quantile(const Range& samples, double share, Value value = {}) {
  std::vector<double> values(samples.size());
  std::ranges::transform(samples, values.begin(), value);
  std::ranges::sort(values);
  const double place = share * static_cast<double>(values.size() - 1);
  const auto below = static_cast<std::size_t>(place);
  return std::lerp(values[below], values[std::min(below + 1, values.size() - 1)],
                   place - std::floor(place));
}

// Steadier than the median, and as deaf to a tail.
double middle(const auto& samples, auto value) {
  return (quantile(samples, 0.3, value) + quantile(samples, 0.5, value) +
          quantile(samples, 0.7, value)) /
         3;
}

// The standard deviation, from the quicker half, which neither a tail nor cancelling touches.
double spread(const auto& samples, auto value) {
  return quantile(samples, 0.5, value) - quantile(samples, 0.16, value);
}

template <typename Value>
void keep(std::deque<Value>& samples, Value sample) {
  samples.push_back(sample);
  if (samples.size() > kMostSamples) samples.pop_front();
}

}  // namespace

void SlotLimit::add(const Sample& sample) {
  if (most_ == 1) return;
  const Duration gap = sample.ended - std::exchange(last_end_, sample.ended);
  // By chance, an eighth of all gaps are so short.
  if (sample.crowd > 2 && !sample.cut_short) keep(together_, 8 * sample.crowd * gap < sample.took);
  if (merges()) {
    if (share_together() < 0.25) *this = SlotLimit(most_, random_());
    return;
  }
  if (sample.ended >= expires_) expire(sample.ended);

  double time = std::log(to_seconds(std::max(sample.took, Duration(1ms))) / sample.cost);
  if (sample.cut_short) {
    // Its budget may have been too short for any call.
    const double usual =
        yardstick_.empty() ? std::log(to_seconds(usual_time_)) : quantile(yardstick_, 0.5);
    if (time < usual + kHarmless / 4) return;
    time += kCutShortBy;
  }
  // It started under an earlier limit, which has been judged.
  if (sample.crowd > slots_ && state_ != State::kChecking) return;
  const Instant started = sample.ended - sample.took;
  if (sample.crowd > calm_) {
    // Only a call that did well at the same time can put such a crowd in doubt again.
    if (sample.crowd <= proven_ && std::chrono::abs(started - did_well_) > sample.took / 2) return;
    keep(crowded_, {time, sample.crowd, sample.cut_short ? proven_ : 0});
  } else if (sample.cut_short) {
    if (state_ != State::kChecking || ++cut_short_ < 2 * (calm_ + 2 + std::ssize(yardstick_)))
      return;
    // If even lone calls run out of time, the model is slow, and no limit helps.
    if (calm_ > 1) return check(1);
    *this = SlotLimit(most_, random_());
  } else if (sample.early_crowd <= calm_) {
    keep(yardstick_, time);
    if (time < quantile(yardstick_, 0.5) + kHarmless) did_well_ = started;
  }
  judge(sample.ended);
}

void SlotLimit::doubt() {
  if (state_ == State::kComparing) proven_ = calm_ = 1;
  if (state_ != State::kChecking) expires_ = Instant::min();
}

void SlotLimit::on_busy(Instant now, int crowd) {
  if (crowd > 1 && !merges()) settle(now, std::min(slots_, std::max(crowd, slots_) - 1));
}

SlotLimit::Comparison SlotLimit::compare() const {
  const double usual = middle(yardstick_, std::identity());
  const double crowd = quantile(crowded_, 0.5, &Crowded::crowd);
  // By Little's law. The largest crowds show it best.
  std::vector<double> widths;
  for (const Crowded& call : crowded_) {
    if (call.crowd < crowd) continue;
    widths.push_back(call.least_width > 0 ? call.least_width
                                          : call.crowd * std::exp(usual - call.time));
  }
  // A queue spreads the times by itself, which is no noise.
  const double noise =
      std::min(spread(crowded_, &Crowded::time),
               spread(crowded_, [](const Crowded& c) { return c.time - std::log(c.crowd); }));
  const auto few = static_cast<double>(yardstick_.size());
  const auto many = static_cast<double>(crowded_.size());
  const double squares = 2 * kUsualNoise * kUsualNoise + (many - 1) * noise * noise +
                         (few - 1) * std::pow(spread(yardstick_, std::identity()), 2);
  return {.usual_s = std::exp(usual),
          .slower = quantile(crowded_, 0.5, &Crowded::time) - usual,
          .error = kMedianError * std::sqrt(squares / (few + many) * (1 / few + 1 / many)),
          .crowd = crowd,
          .width = kMeanOverMiddle * middle(widths, std::identity())};
}

// It takes less evidence to go back to a limit than to doubt the config.
double SlotLimit::errors_for_a_queue() const {
  if (state_ == State::kChecking) return 2;
  if (state_ == State::kTrying) return crowded_.size() < kSamplesForNone ? 2.5 : 0;
  return crowded_.size() < kMostSamples ? 3.5 : 2.5;
}

void SlotLimit::judge(Instant now) {
  const bool checking = state_ == State::kChecking;
  const bool trying = state_ == State::kTrying;
  // The more calls run at once, the less one more or fewer shows.
  const auto wanted = checking ? std::min<std::size_t>(6 * calm_ - 2, kMostSamples) : 1;
  const std::size_t enough = (trying && calm_ > 2 ? 2 : 1) * kSamplesForNone;
  if (yardstick_.size() < wanted || crowded_.size() < (trying ? 1 : kSamplesForAQueue)) return;

  const auto [usual_s, slower, error, crowd, width] = compare();
  usual_time_ = from_seconds(usual_s);
  const bool harmless = slower < std::min(kHarmless, std::log(crowd / calm_) / 2) ||
                        usual_s * std::expm1(slower) < kHarmlessWaitS;
  const bool queues = !harmless && slower >= errors_for_a_queue() * error;
  const bool is_close =
      std::round(width * std::exp(error)) > std::max(1.0, std::round(width / std::exp(error)));
  if (checking && !harmless && (!queues || is_close) && yardstick_.size() < kMostSamples) return;
  if (queues && !checking && crowd <= proven_ && crowded_.size() < kMostSamples) return;
  if (!queues) {
    if (checking || (harmless && crowded_.size() >= enough)) widen(now, static_cast<int>(crowd));
  } else if (share_together() > 0.55) {
    settle(now, 1);
    state_ = State::kMerging;
  } else if (checking && (calm_ == 1 || width > calm_ + 0.5)) {
    calm_ = std::clamp(static_cast<int>(std::lround(width)), 1, most_);
    settle(now, calm_);
  } else if (trying && (width > calm_ - 0.5 || crowded_.size() < kSamplesForNone)) {
    settle(now, calm_);
  } else {
    check(std::clamp(static_cast<int>(0.75 * width + 0.3), 1, slots_));
  }
}

// Nothing queues in such a crowd.
void SlotLimit::widen(Instant now, int crowd) {
  if (state_ == State::kChecking) {
    step_ = std::max(step_, crowd - calm_);
  } else {
    for (const Crowded& call : crowded_) {
      if (call.least_width == 0) keep(yardstick_, call.time);
    }
  }
  crowded_.clear();
  calm_ = std::min(crowd, most_);
  proven_ = std::max(proven_, calm_);
  if (state_ == State::kResting) return;
  step_ = std::min(2 * step_, most_);
  slots_ = std::clamp(calm_ + step_, slots_, most_);
  state_ = State::kComparing;
  has_widened_ = true;
  expires_ = now + kMemory;
}

void SlotLimit::check(int slots) {
  calm_ = slots_ = std::max(1, state_ == State::kChecking ? std::min(slots, calm_ - 1) : slots);
  proven_ = std::min(proven_, calm_);
  yardstick_.clear();
  cut_short_ = 0;
  state_ = State::kChecking;
  expires_ = kNever;
}

void SlotLimit::settle(Instant now, int slots) {
  slots_ = slots;
  proven_ = calm_ = std::min(calm_, slots);
  crowded_.clear();
  // It takes four calls at once to show a batcher, which only a quick model gains from.
  const bool may_merge = together_.size() < kSamplesForAQueue && usual_time_ < kLongestBudget / 2;
  step_ = slots == 1 && may_merge ? 3 : 1;
  if (std::exchange(state_, State::kResting) == State::kResting) return;
  rest_ = std::clamp(std::max(4 * rest_, kCallsOfFirstRest * usual_time_ / slots), kShortestRest,
                     kLongestRest);
  // What looked like a queue may have been a slow spell that ended during the check.
  if (std::exchange(has_widened_, false)) rest_ = kShortestRest;
  // Servers that started together must not all try together.
  expires_ = now + from_seconds(to_seconds(rest_) * random_.uniform(0.5, 1.5));
}

void SlotLimit::expire(Instant now) {
  if (state_ == State::kResting) {
    state_ = State::kTrying;
    slots_ = std::min(slots_ + step_, most_);
  } else {
    state_ = State::kComparing;
    // Nothing could speak against more.
    if (yardstick_.empty()) slots_ = std::min(2 * slots_, most_);
    calm_ = std::max(1, calm_ / 2);
    yardstick_.clear();
  }
  crowded_.clear();
  expires_ = now + kMemory;
}

double SlotLimit::share_together() const {
  const auto together = static_cast<double>(std::ranges::count(together_, true));
  return together / static_cast<double>(together_.size() + 2);
}

}  // namespace leash::server
