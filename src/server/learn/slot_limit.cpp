#include "server/learn/slot_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"
#include "server/model.h"

namespace leash::server {
namespace {

constexpr Duration kHarmless = 25ms;  // Quicker calls all count alike, queued or not.
constexpr double kCutShortBy = 0.3;   // The logarithm of how much longer it would have taken.
constexpr int kLevelCalls = 32;
constexpr double kLeastNoise = 0.1;
// Errors.
constexpr double kRefuted = 2.3;
constexpr double kAsGood = 1.3;
constexpr double kMostError = 30;
// Twice what the odds alone give, since the same vague width also absorbs the heavy tail.
constexpr double kVagueness = 2;
// A failed try costs a few calls, so an error expires after so many calls for each unit of it.
constexpr int kCallsPerError = 40;
constexpr double kMostAgainstMore = 5;  // So that a limit which fell wrongly is soon tried.
constexpr int kMostFailedTries = 3;     // Each doubles that.
constexpr double kOftenCut = 0.12;
// A try has failed once its calls are cut short so many times as often, beyond chance.
constexpr double kCutMoreBy = 1.3;
constexpr double kUsuallyCut = 0.015;
constexpr double kCutByChance = 3;
constexpr int kRoundsOfATry = 8;
// Of one bunch only so many calls count, since a stall of the host makes one too.
constexpr int kMostFollowers = 4;
constexpr int kOneBunch = 2 * kMostFollowers;
constexpr Duration kLongestVerdict = 1h;

// Student's t, in which slow calls are far more common than quick ones.
double error_of(double deviations) {
  const double freedom = deviations > 0 ? 2.5 : 8;
  return std::min(6.0, (freedom + 1) / 2 * std::log1p(deviations * deviations / freedom));
}

}  // namespace

bool SlotLimit::Filled::is_cut_more_than(const Filled& other) const {
  return cut > kCutByChance + calls * (kUsuallyCut + kCutMoreBy * other.cut / other.calls);
}

void SlotLimit::add(const Sample& sample) {
  if (most() == 1 || is_stated_) return;
  if (merges_ && sample.ended >= merges_until_) {
    // Calls that start together end together on any model, so only single ones can test the
    // verdict.
    const Duration lasted = merges_for_;
    *this = SlotLimit(most());
    merges_for_ = std::min(4 * lasted, kLongestVerdict);
    held_until_ = sample.ended;
  }
  if (was_held(sample)) return;
  if (!sample.cut_short) watch_ends(sample);
  if (merges_) return;
  score(sample);
  if (sample.crowd == limit_ && limit_ < most()) filled_.add(sample.cut_short);
  // It takes a crowd to show a batcher.
  if (bunching_ >= kOneBunch) limit_ = most();
  if (bunching_ < kOneBunch && widths_[limit_ - 1].error > kRefuted) choose();
  if (bunching_ < kOneBunch && step_ > 0 && filled_.is_cut_more_than(before_try_)) undo_try();
  if (limit_ < most() && sample.crowd == limit_ && filled_.calls >= kRoundsOfATry * limit_)
    try_more();
}

void SlotLimit::state(int width) {
  if (is_stated_ != (width > 0)) *this = SlotLimit(most());
  is_stated_ = width > 0;
  if (is_stated_) limit_ = std::min(width, most());
}

void SlotLimit::doubt() {
  std::ranges::fill(widths_, Width{});
  samples_ = surprises_ = failed_tries_ = 0;
  quickest_ = Duration::max();
}

void SlotLimit::on_busy(int crowd) {
  if (crowd == 1 || merges_ || is_stated_) return;
  limit_ = std::min(limit_, std::max(crowd, limit_) - 1);
  for (Width& width : widths_) width.error = kRefuted;
  widths_[limit_ - 1].error = step_ = 0;
  filled_ = {};
  is_untried_ = false;
}

Duration SlotLimit::usual_time() const { return from_seconds(std::exp(widths_[limit_ - 1].level)); }

// A model that was paused ends its calls late and at once, and then those that had queued. They
// would pass for a batcher's, or for a queue.
bool SlotLimit::was_held(const Sample& sample) {
  const Instant began = sample.ended - sample.took;
  const Instant last = std::exchange(last_end_, sample.ended);
  const Duration silence = sample.ended - std::max(began, last);
  if (merges_ || samples_ < kLevelCalls || silence <= std::max(kLongestBudget, 2 * usual_time())) {
    return began < held_until_;
  }
  // They end in any order. The first may also be a lone call of a model that has slowed.
  held_until_ = sample.ended;
  return began < last;
}

void SlotLimit::watch_ends(const Sample& sample) {
  const Sample last = std::exchange(last_, sample);
  const Duration gap = sample.ended - last.ended;
  const Duration apart = std::chrono::abs(gap);  // Samples may come out of order.
  const Duration between_starts = std::chrono::abs(gap - sample.took + last.took);
  // The first calls of a burst start in a small crowd, and end in a large one.
  late_crowd_ = std::max(sample.crowd, late_crowd_ - 1);
  // By chance, few gaps are so short, even in a burst. Once it merges, calls start together anyway.
  const bool is_close = (merges_ ? 8 : 16) * late_crowd_ * apart < sample.took;
  if (apart > kHarmless) since_bunch_ = apart;
  quickest_ = std::min(quickest_, sample.took);
  // A batcher's runs follow one another, so its bunches are a call's time apart. A quota of
  // processor time also ends calls together, but more often than that.
  const bool is_a_run = since_bunch_ >= quickest_ * 9 / 10;
  const bool follows = is_close && (merges_ || (4 * apart < between_starts && is_a_run));
  followers_ = follows ? followers_ + 1 : 0;
  largest_crowd_ = std::max(largest_crowd_, sample.crowd);
  if (followers_ > kMostFollowers || (merges_ && sample.crowd < 3)) return;
  bunching_ = std::clamp(bunching_ + (follows ? 2 : -1), 0, 2 * kOneBunch);
  if (merges_ && bunching_ == 0) *this = SlotLimit(most());
  if (merges_ || bunching_ < 2 * kOneBunch) return;
  merges_ = true;
  merges_until_ = sample.ended + merges_for_;
}

void SlotLimit::score(const Sample& sample) {
  const double time = std::log(to_seconds(std::max(sample.took, kHarmless)) / sample.cost);
  // A call ahead of it that was given up may have cost it no wait.
  const bool may_have_skipped = last_cut_short_ > sample.ended - sample.took;
  if (sample.cut_short) last_cut_short_ = sample.ended;
  // Its budget may have been too short for any call.
  if (sample.cut_short && time < widths_[limit_ - 1].level) return;
  const auto wait_of = [&](const Width& width) {
    return std::log(std::max(1.0, sample.crowd / static_cast<double>(&width - widths_.data() + 1)));
  };
  const auto off = [&](const Width& width) {
    const double wait = wait_of(width);
    const double slower = time - width.level;
    if (sample.cut_short) return std::max(0.0, slower - wait + kCutShortBy);
    return slower - (may_have_skipped ? std::clamp(slower, 0.0, wait) : wait);
  };
  samples_ = std::min(samples_ + 1, kLevelCalls);
  if (samples_ == 1) {
    // One that is of no use is more likely from the tail.
    const double longest = std::log(0.8 * to_seconds(kLongestBudget));
    for (Width& width : widths_) width.level = std::min(off(width), longest);
    return;
  }
  const double spread = noise_ * std::sqrt(1 + 1.0 / (samples_ - 1));
  const double best_off = off(*std::ranges::min_element(widths_, {}, &Width::error));
  const int side = std::abs(best_off) < 2.5 * spread ? 0 : best_off > 0 ? 1 : -1;
  surprises_ = side * surprises_ > 0 ? surprises_ + side : side;
  // A change of pace speaks for no width.
  const bool has_changed_pace = std::abs(surprises_) >= 3 && samples_ == kLevelCalls;
  for (Width& width : widths_) {
    if (has_changed_pace) width.level += best_off;
    width.error += error_of(off(width) / spread);
    // A width that allows a range of times is the less likely to give any one of them.
    if (may_have_skipped && !sample.cut_short)
      width.error += kVagueness * std::log1p(wait_of(width) / (2.5 * spread));
    width.level += std::min(off(width), 2 * spread) / samples_;
  }
  const double least = std::ranges::min(widths_, {}, &Width::error).error;
  for (Width& width : widths_) width.error = std::min(width.error - least, kMostError);
  if (sample.cut_short) return;
  const double noise = 1.25 * std::min(std::abs(best_off), 2 * noise_);
  noise_ = std::max(kLeastNoise, std::lerp(noise_, noise, 1.0 / (samples_ + 4)));
}

// The least of the good widths. Were it too few, the calls would not get quicker, which refutes it.
void SlotLimit::choose() {
  const auto good = std::ranges::find_if(widths_, [](Width w) { return w.error < kAsGood; });
  const int before = std::exchange(limit_, static_cast<int>(good - widths_.begin()) + 1);
  filled_ = {};
  is_unchecked_ = limit_ < before;
  if (limit_ >= before) return;
  is_untried_ = std::exchange(step_, 0) == 0;
  if (!is_untried_) failed_tries_ = std::min(failed_tries_ + 1, kMostFailedTries);
}

void SlotLimit::try_more() {
  // Under steady load all widths below a limit foretell alike, so half of a new one is tried first.
  const bool checks = std::exchange(is_unchecked_, false) && limit_ > 1;
  const bool tries_half = checks && widths_[limit_ / 2 - 1].error < kMostError / 3;
  // One slot too many hardly shows in the times, but makes many calls late.
  if (tries_half || (checks && filled_.cut > kOftenCut * filled_.calls)) {
    limit_ = tries_half ? limit_ / 2 : limit_ - 1;
    held_until_ = last_end_;
    widths_[limit_ - 1].error = 0;
    filled_ = {};
    return;
  }
  // A batcher shows only in a crowd, and only a quick model gains from one.
  const bool may_merge = largest_crowd_ < std::min(most(), kMostFollowers + 2) &&
                         usual_time() < kLongestBudget / 2 && failed_tries_ < 2;
  const double against_more =
      std::min(widths_[limit_].error - widths_[limit_ - 1].error, kMostAgainstMore);
  // The start of a slow spell looks like a queue, so a fall is believed only once a try has failed.
  if (!may_merge && !is_untried_ &&
      filled_.calls < against_more * (kCallsPerError << failed_tries_))
    return;
  if (step_ > 0) failed_tries_ = 0;
  step_ = may_merge ? most() : std::max(1, 2 * step_);
  std::fill(widths_.begin() + limit_, widths_.end(), widths_[limit_ - 1]);
  limit_before_ = std::exchange(limit_, std::min(limit_ + step_, most()));
  before_try_ = std::exchange(filled_, {});
}

void SlotLimit::undo_try() {
  limit_ = limit_before_;
  widths_[limit_ - 1].error = step_ = 0;
  filled_ = {};
  widths_[limit_].error = kMostAgainstMore;
  is_untried_ = false;
  failed_tries_ = std::min(failed_tries_ + 1, kMostFailedTries);
}

}  // namespace leash::server
