#include "server/proof/lag_trial.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace leash::server {
namespace {

constexpr int kUsualLongestLag = 8;
constexpr int kMostFailedCalls = 4;
// No shift of it gives each frame one answer.
constexpr std::array<std::size_t, 8> kFirstOrder{0, 1, 0, 0, 1, 1, 0, 1};
// The last answers of a run, which no lag reaches.
constexpr std::size_t kSettled = 3;
// How often the first of a run leans further than all of those: by chance at most, and with a lag.
constexpr double kLeansByChance = 1.0 / (kSettled + 1);
constexpr double kLeansWithLag = 0.9;
// One sound model in a million is refused, at most. One in fifty that leans so seldom passes.
constexpr double kEvidenceOfLag = 14;
constexpr double kEvidenceOfNone = -4;

}  // namespace

Answer plan_in(const RowOutput& output) { return {.plan = answer_in(output).plan}; }

LagTrial::LagTrial(int stated_width)
    : longest_lag_(static_cast<std::size_t>(std::max(stated_width, kUsualLongestLag))) {}

std::size_t LagTrial::next() const {
  return has_runs() ? run_frame_ : kFirstOrder.at(run_.size() % kFirstOrder.size());
}

void LagTrial::take(const RowOutput& output) {
  ++calls_;
  const Answer answer = plan_in(output);
  if (output && version_.empty()) version_ = output->version().name();
  if (answer.plan.empty() || output->version().name() != version_) {
    // These frames may be what takes the model down.
    failures_ += !output && output.error().lost ? kMostFailedCalls : 1;
    if (failures_ > kMostFailedCalls + calls_ / 2) verdict_ = Verdict::kUnknown;
    return;
  }
  likeness_.add(answer);
  if (!has_runs()) return take_first(answer);
  run_.push_back(answer);
  if (run_.size() == run_length_) end_run();
}

void LagTrial::take_first(const Answer& answer) {
  Answer& first = firsts_.at(next());
  if (first.plan.empty()) first = answer;
  if (likeness_.are_distinct(first, answer)) return begin_run();
  run_.push_back(answer);
  if (run_.size() >= kFirstOrder.size() && likeness_.are_distinct(firsts_[0], firsts_[1])) {
    verdict_ = Verdict::kExact;
  } else if (run_.size() == longest_lag_ + 2) {
    verdict_ = Verdict::kAlike;
  }
}

// Lengths vary, so that replicas which take turns fall on no fixed places.
void LagTrial::begin_run() {
  run_frame_ = 1 - next();
  run_length_ = longest_lag_ + kSettled + random_() % 3;
  run_.clear();
}

// The run before is judged by this one's end. A model that only drifts leans away from that.
void LagTrial::end_run() {
  if (!last_run_.empty()) {
    const auto apart = [&](const Answer& one) { return likeness_.gap(one, run_.back()); };
    const bool leans = std::ranges::all_of(
        std::span(last_run_).last(kSettled),
        [&](const Answer& settled) { return apart(last_run_.front()) < apart(settled); });
    evidence_ += leans ? std::log(kLeansWithLag / kLeansByChance)
                       : std::log((1 - kLeansWithLag) / (1 - kLeansByChance));
  }
  const std::span settled = std::span(run_).last(kSettled);
  for (std::size_t i = 0; i < kSettled; ++i) {
    likeness_.add_repeat(settled[i], settled[(i + 1) % kSettled]);
  }
  if (evidence_ > kEvidenceOfLag) verdict_ = Verdict::kLags;
  if (evidence_ < kEvidenceOfNone) verdict_ = Verdict::kRandom;
  last_run_.swap(run_);
  begin_run();
}

}  // namespace leash::server
