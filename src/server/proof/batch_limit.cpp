#include "server/proof/batch_limit.h"

#include <bit>

#include "base/time.h"

namespace leash::server {
namespace {

// The known row tests only one place of each batch. A trial tests them all, after either of these.
constexpr double kProofLastsS = 60;
constexpr int kProofLastsBatches = 64;
constexpr Duration kIdleProofLasts = 5min;
constexpr int kRowsToShowTheGain = 8;
// Beyond those, while real calls are far from the limit, trials for more take one part in so many
// of a slot.
constexpr int kUnwantedShare = 100;
// Nor is there a gain to show if, at this size, a frame still costs that share of a single call.
constexpr int kRowsToShowNoGain = 4;
constexpr double kLittleGain = 0.85;
// Nor if even a small batch takes so long, and leaves its plans little time to drive.
constexpr Duration kSlowBatch = kLongestBudget * 7 / 10;
constexpr int kUselessShare = 400;  // In place of kUnwantedShare, in either case.
constexpr int kRowsWithAMiddle = 4;
// Trials take half of a slot to end probation only if as many single calls would last less than
// this.
constexpr Duration kBriefProbation = 3500ms;
constexpr Duration kLongestUsefulCall = kLongestBudget * 9 / 10;

bool is_in_time(const Curve& curve, int size) { return curve.median(size) < kLongestUsefulCall; }

}  // namespace

// Relays group servers by their sizes, so those on the way up are told in few steps.
int BatchLimit::rows() const {
  const int proved = proof_.size();
  if (proof_.rows() == 1 || proved == most_ || proved + 1 == back_off_.size()) return proof_.rows();
  return std::max(2,
                  proof_.rows_in(static_cast<int>(std::bit_floor(static_cast<unsigned>(proved)))));
}

void BatchLimit::doubt(int rows) {
  if (rows > 1) doubted_.insert(std::min(rows + proof_.known_rows(), most_));
}

void BatchLimit::hasten_trial(double share) {
  unchecked_ += static_cast<int>(share * kProofLastsBatches);
}

void BatchLimit::on_return() {
  proof_.suspend();
  compiled_ = 1;
}

void BatchLimit::succeed(const BatchLimit& earlier) {
  largest_call_ = earlier.largest_call_;
  back_off_ = earlier.back_off_.for_next_load();
}

// No batch with a known row has only two.
int BatchLimit::next_size() const { return std::max(proof_.size() + 1, kLeastBatch); }

bool BatchLimit::gains_little(const Curve& curve) const {
  return proof_.size() >= kRowsToShowNoGain &&
         curve.median(kRowsToShowNoGain) > kLittleGain * (kRowsToShowNoGain - 1) * curve.median(1);
}

bool BatchLimit::promises_little(const Curve& curve) const {
  return gains_little(curve) ||
         (proof_.size() < kRowsToShowTheGain && curve.median(next_size()) >= kSlowBatch);
}

// Relays may find batches that hold each frame twice too dear, so trials of this size count toward
// probation too. Zero: none is needed.
int BatchLimit::size_to_repeat() const {
  return proof_.size() > 1 && proof_.is_on_probation() ? std::min(proof_.size(), kRowsWithAMiddle)
                                                       : 0;
}

// Trials could soon end probation, and that is worth half of a slot.
bool BatchLimit::hurries(const Curve& curve) const {
  return proof_.checks_left() * curve.median(1) < kBriefProbation && !promises_little(curve);
}

bool BatchLimit::rehearses(const Curve& curve) const {
  const bool repeats = size_to_repeat() > 0 && back_off_.size() == 0 && !promises_little(curve);
  return !has_joined_ && (rehearses_next_size(curve) || repeats);
}

bool BatchLimit::rehearses_next_size(const Curve& curve) const {
  const bool has_failed = back_off_.size() > 0 && !back_off_.allows(Instant::min(), next_size());
  return !has_failed && !gains_little(curve) && proof_.size() < most_ &&
         is_in_time(curve, next_size());
}

void BatchLimit::take_made_up(const ModelRow& row, const RowOutput& output) {
  if (has_joined_) return;
  ++made_up_;
  proof_.take_made_up(row, output);
}

ExampleRows BatchLimit::frames_to_keep() const {
  if (!has_joined_ || proof_.size() == 1) return {};
  const ExampleRows& all = proof_.examples();
  return {all.end() - std::min<std::ptrdiff_t>(std::ssize(all), most_), all.end()};
}

void BatchLimit::take_kept(const ModelRow& row, const RowOutput& output) {
  if (has_joined_) return;
  has_kept_frames_ = true;
  proof_.take_single(row, output);
}

// With a frame for each place, one trial proves a size.
std::vector<ModelRow> BatchLimit::next_rehearsal(const Curve& curve) {
  on_trial_ = rehearses_next_size(curve) ? next_size() : size_to_repeat();
  if (!has_kept_frames_ && made_up_ < std::min(on_trial_, kMostExamples)) return {};
  std::vector trial = proof_.next_trial(on_trial_);
  if (!trial.empty() || made_up_ < kMostExamples) return trial;
  // These frames show no order, but each size can still be compiled and timed.
  proof_.waive_order();
  return proof_.next_trial(on_trial_);
}

void BatchLimit::join() {
  if (!std::exchange(has_joined_, true) && made_up_ > 0) proof_.forget_frames();
}

bool BatchLimit::trial_follows() const { return unchecked_ + 1 >= kProofLastsBatches; }

bool BatchLimit::admit(std::span<const ModelRow> rows, const Known& known, ModelOutputs& outputs) {
  if (most_ == 1) return true;
  if (rows.size() == 1) {
    proof_.take_single(rows.front(), outputs.front());
    if (proof_.ignores_tasks()) {
      tell("", 1,
           "the robots' tasks differ, but the model's answers have not been seen to depend on "
           "them, so no test shows that each row gets its own task. If the model reads no "
           "instruction, set model.instruction.name = \"\"");
    } else if (proof_.lacks_examples()) {
      tell("", 1,
           "the model's answers are too alike or too random to show the order of rows. If it "
           "samples, see model.seed.name");
    }
    return true;
  }
  if (answer_in(outputs.back()).plan.empty()) doubt(static_cast<int>(rows.size()));
  const Result<bool> admitted = proof_.admit(rows, known, outputs);
  if (!admitted) tell("in a batch, ", static_cast<int>(outputs.size()), admitted.error().message);
  largest_unchecked_ = std::max(largest_unchecked_, static_cast<int>(outputs.size()));
  if (++unchecked_ >= kProofLastsBatches) {
    unchecked_ = 0;
    doubted_.insert(std::exchange(largest_unchecked_, 0));
  }
  outputs.pop_back();
  if (known.first) outputs.erase(outputs.begin());
  return admitted.value_or(false);
}

std::vector<ModelRow> BatchLimit::next_trial(Instant now, const Curve& curve) {
  if (now < next_trial_) return {};
  const int proved = proof_.size();
  doubted_.erase(doubted_.upper_bound(proved), doubted_.end());
  const bool is_wanted = (proved < kRowsToShowTheGain && !promises_little(curve)) ||
                         (largest_call_ > 1 && 4 * largest_call_ >= 3 * rows()) ||
                         now >= next_unwanted_;
  // Batches that are surely too slow to drive are seldom worth a trial.
  if (proved > 1 && curve.least_median(kLeastBatch) >= kLongestUsefulCall &&
      now - kIdleProofLasts < proof_expires_) {
    if (now >= proof_expires_) proof_.suspend();
    return {};
  }
  if (proved > 1 && (proof_.is_suspended() || proof_.has_question() || now >= proof_expires_)) {
    on_trial_ = proved;
  } else if (!doubted_.empty()) {
    on_trial_ = *doubted_.begin();
  } else if (is_wanted && back_off_.allows(now, next_size()) && proved < most_ &&
             is_in_time(curve, proved)) {
    on_trial_ = next_size();
  } else if (size_to_repeat() > 0 && (is_idle_ || now >= next_unwanted_ || hurries(curve))) {
    on_trial_ = size_to_repeat();
  } else {
    return {};
  }
  std::vector trial = proof_.next_trial(on_trial_);
  if (trial.empty()) return {};
  next_trial_ = kNever;
  is_idle_ = true;
  return trial;
}

// Real calls get as much of the slot as trials do.
void BatchLimit::drop_trial(Instant now, Duration took) {
  next_trial_ = now + std::min(took, kTrialBudget);
}

bool BatchLimit::end_trial(Instant now, Duration took, const ModelOutputs& outputs,
                           const Curve& curve) {
  drop_trial(now, took);
  const auto size = static_cast<int>(outputs.size());
  const int before = proof_.size();
  const bool is_answered = outputs.front().has_value();
  // One late call may be chance.
  const bool gave_up = took > kTrialBudget * 9 / 10 && !may_compile(size) &&
                       answer_in(outputs.front()).plan.empty() &&
                       (is_answered || !outputs.front().error().lost);
  const bool compiled = is_answered && may_compile(size) && took > curve.median(size) * 3 / 2;
  repeating_ = !repeating_ && (gave_up || compiled);
  if (is_answered) compiled_ = std::max(compiled_, size);
  if (repeating_) return false;

  const bool varied = proof_.varies_alone();
  const Result<bool> proved = proof_.judge(outputs);
  if (proof_.varies_alone() && !varied) {
    warn_(
        "that frame gets different answers alone too, so no mix-up of rows was shown: the model is "
        "random, or has changed");
  }
  if (proof_.is_refuted()) {
    warn_(
        "the model has mixed up a batch's rows: that frame gets no other answer alone. Mend the "
        "model. Calls stay single until it names another load or version, or this server is "
        "restarted");
  }
  const Duration spent = std::min(took, kLongestBudget);
  const bool is_optional = size > before || (size > 1 && proof_.is_on_probation());
  if (is_optional && promises_little(curve)) {
    next_unwanted_ = now + kUselessShare * spent;
  } else if (is_optional && proved != false) {
    next_unwanted_ = now + kUnwantedShare * spent;
  }
  if (proved == false) return true;
  doubted_.erase(on_trial_);
  if (!proved) {
    back_off_.on_failure(now, size, !is_answered && outputs.front().error().lost);
    tell("in a test of the model's batches, ", size, proved.error().message);
    return true;
  }
  if (size == proof_.size()) {
    proof_expires_ = now + from_seconds(kProofLastsS * random_.uniform(0.5, 1));
  }
  back_off_.on_pass(size);
  if (size >= told_.first) told_ = {};
  return true;
}

void BatchLimit::tell(std::string_view where, int size, const std::string& why) {
  const int left = proof_.is_suspended() ? 1 : proof_.size();
  if (std::exchange(told_, {size, left}) == std::pair(size, left)) return;
  warn_(fmt::format("{}{}. Calls hold at most {} of {} frames until a later test passes", where,
                    why, left, most_));
}

}  // namespace leash::server
