#include "server/proof/batch_proof.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/try.h"

namespace leash::server {
namespace {

constexpr int kManySingles = 256;
constexpr int kMostRepeats = 24;
constexpr int kBatchesPerSample = 64;
constexpr int kMostSilences = 8;
// One freak answer that matches a freak example could pass once by luck.
constexpr int kLeastPasses = 2;
// A verdict that stands must not rest on a frame that has two good answers.
constexpr int kChecksOfAVerdict = 8;

std::vector<Answer> answers_in(const ModelOutputs& outputs) {
  std::vector<Answer> answers(outputs.size());
  std::ranges::transform(outputs, answers.begin(), answer_in);
  return answers;
}

ExamplePtr example_of(const wire::Observation& observation, Answer answer = {}) {
  return std::make_shared<const Example>(Example{observation, std::move(answer)});
}

std::vector<ExamplePtr> copy_of(std::span<const ModelRow> rows, const Known& known) {
  std::vector<ExamplePtr> copy;
  if (known.first) copy.push_back(known.first);
  for (const ModelRow& row : rows) copy.push_back(example_of(row.observation));
  if (known.last) copy.push_back(known.last);
  return copy;
}

tl::unexpected<Error> row_got(std::size_t row, std::size_t rows, std::string_view what) {
  return fail("row {} of {} got {}", row + 1, rows, what);
}

// A model that picks one of a few plans at random gives the very replies that a mix-up would.
tl::unexpected<Error> row_got(std::size_t row, std::size_t rows, const Wrong& wrong) {
  return row_got(
      row, rows,
      wrong.what +
          (wrong.is_anothers ? ", so the model either mixes up rows or answers at random" : ""));
}

}  // namespace

bool BatchProof::lacks_examples() const {
  return size_ == 1 && singles_ == kManySingles && !examples_.are_varied(likeness_);
}

void BatchProof::on_return() {
  suspend();
  sentinel_.watch_again();
  if (flaw_) flaw_->stands = false;
}

void BatchProof::forget_frames() {
  if (!needs_order_ || is_open()) fall_to(1);
  needs_order_ = true;
  suspend();
  examples_ = {};
  likeness_ = {};
  shown_ = {};
  singles_ = 0;
  // With a frame for each place, one round is enough, and leaves a wide choice of known rows.
  least_singles_ = std::min(size_, kMostExamples);
  latest_ = repeat_ = nullptr;
  round_.reset();
}

void BatchProof::take_single(const ModelRow& row, const RowOutput& output) {
  Answer answer = answer_in(output);
  if (answer.plan.empty()) return;
  if (size_ == kLeastBatch) sentinel_.on_crowded_out();
  singles_ = std::min(singles_ + 1, kManySingles);
  sentinel_.expect(row.robot, answer);
  add_example(example_of(row.observation, std::move(answer)));
}

void BatchProof::add_example(const ExamplePtr& example) {
  latest_ = example;
  likeness_.add(example->answer);
  examples_.add(example, likeness_);
  for (const Witness& witness : examples_.witnesses(likeness_)) {
    if (!shown_.covers(witness.trait)) suspend();
  }
}

Result<bool> BatchProof::admit(std::span<const ModelRow> rows, const Known& known,
                               const ModelOutputs& outputs) {
  if (is_suspended() || std::ssize(outputs) > size_) return false;
  const std::vector all = answers_in(outputs);
  const std::span got = std::span(all).subspan(known.first ? 1 : 0, rows.size());
  Neighbours others;
  if (known.first) others.own = {&known.first->answer, &known.last->answer};
  for (const Answer& other : got) {
    if (!other.plan.empty()) others.got.push_back(&other);
  }
  for (const auto& [row, example] : {std::pair{all.size() - 1, known.last}, {0, known.first}}) {
    if (!example) continue;
    if (all[row].plan.empty()) return false;
    if (const std::optional wrong = likeness_.judge(all[row], example->answer, others)) {
      catch_out({copy_of(rows, known), row}, *wrong);
      return row_got(row, all.size(), *wrong);
    }
  }
  doubt_credit_ = std::min(doubt_credit_ + 1, kMostDoubts * kBatchesPerDoubt);
  if (has_suspects() || doubt_credit_ >= kBatchesPerDoubt) {
    if (const std::vector moved = sentinel_.traded(rows, got); !moved.empty()) {
      if (has_suspects()) return false;
      doubt_credit_ -= kBatchesPerDoubt;
      sample(rows, known, moved.front(), got[moved.front()]);
      for (const std::size_t row : moved) suspects_.emplace_back(rows[row].robot);
      return false;
    }
  }
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (got[row].plan.empty()) continue;
    sentinel_.expect(rows[row].robot, got[row]);
    // No trial has shown that this value keeps to its row.
    for (const std::string& name : likeness_.differing(got[row], usual_, Likeness::kWrongGap)) {
      if (shown_.covers({Trait::kNamed, name})) continue;
      sample(rows, known, row, got[row]);
      suspend();
      return false;
    }
  }
  if (const std::size_t row = 1 + random_() % (rows.size() - 1);
      ++batches_ % kBatchesPerSample == 0 && !got[row].plan.empty() && !has_suspects()) {
    sample(rows, known, row, got[row]);
  }
  return sentinel_.passes(known, all);
}

void BatchProof::sample(std::span<const ModelRow> rows, const Known& known, std::size_t row,
                        const Answer& answer) {
  if (purpose_ == Purpose::kSample) purpose_ = Purpose::kNone;
  sample_ = {copy_of(rows, known), row + (known.first ? 1 : 0)};
  sample_->rows[sample_->row] = example_of(rows[row].observation, answer);
}

void BatchProof::catch_out(Batch batch, const Wrong& wrong) {
  flaw_ = Flaw{.batch = std::move(batch), .is_mixed = wrong.is_anothers};
  round_.reset();
  purpose_ = Purpose::kNone;
}

void BatchProof::fall_to(int size) {
  size_ = size < kLeastBatch ? 1 : size;
  if (size_ == 1) shown_ = {};
  round_.reset();
}

// If noise is what makes all answers alike, that must be sure.
bool BatchProof::wants_repeat() const {
  return !likeness_.knows_noise() || (likeness_.is_noisy() && likeness_.repeats() < kMostRepeats &&
                                      !examples_.are_varied(likeness_));
}

std::vector<ModelRow> BatchProof::next_trial(int size) {
  std::tie(purpose_, trial_) = choose_trial(size);
  std::vector<ModelRow> rows;
  rows.reserve(trial_.size());
  for (const ExamplePtr& example : trial_) rows.push_back({.observation = example->observation});
  sentinel_.on_trial(trial_);
  return rows;
}

std::pair<BatchProof::Purpose, ExampleRows> BatchProof::choose_trial(int size) {
  if (flaw_ && flaw_->checks > 0) return {Purpose::kWronged, {flaw_->batch.rows[flaw_->batch.row]}};
  if (flaw_ && flaw_->stands) return {};
  if (flaw_ && (flaw_->is_mixed || !flaw_->is_confirmed)) {
    return {Purpose::kReplay, flaw_->batch.rows};
  }
  if (sample_) return {Purpose::kSample, {sample_->rows[sample_->row]}};
  if (repeat_ || (latest_ && wants_repeat())) {
    return {Purpose::kRepeat, {repeat_ ? repeat_ : latest_}};
  }
  if (wants_repeat() || examples_.all().empty() || singles_ < least_singles_) return {};
  if (needs_order_ && !examples_.are_varied(likeness_)) return {};
  return {Purpose::kRound, next_of_round(size)};
}

ExampleRows BatchProof::next_of_round(int size) {
  if (!round_ || round_->size() != size) {
    round_.emplace(size, examples_.witnesses(likeness_), needs_order_);
  }
  if (!flaw_ || round_->trials() > 0 || size > std::ssize(flaw_->batch.rows)) {
    return round_->next_trial(examples_.all(), random_);
  }
  // Each round starts with as much of the batch that failed as it has room for.
  const auto& [failed, row] = flaw_->batch;
  ExampleRows rows(failed.begin(), failed.begin() + size);
  if (row >= rows.size()) rows.back() = failed[row];
  return rows;
}

Result<bool> BatchProof::judge(const ModelOutputs& outputs) {
  const Purpose purpose = std::exchange(purpose_, Purpose::kNone);
  is_stalled_ = false;
  if (purpose == Purpose::kNone) return false;
  const std::vector got = answers_in(outputs);
  if (trial_.size() == 1) {
    // A passing error must not excuse a flaw.
    const bool asks_again = purpose == Purpose::kWronged && got.front().plan.empty() &&
                            ++flaw_->silences < kMostSilences;
    if (!asks_again) judge_alone(purpose, got.front());
    return false;
  }
  TRY(judge_rows(purpose, outputs, got));
  if (purpose == Purpose::kRound) return advance_round(got);
  if (++flaw_->passes == kLeastPasses) flaw_.reset();
  return false;
}

void BatchProof::judge_alone(Purpose purpose, const Answer& answer) {
  const ExamplePtr before = trial_.front();
  const bool is_answered = !answer.plan.empty();
  const std::optional wrong = is_answered ? likeness_.judge(answer, before->answer) : std::nullopt;
  if (purpose == Purpose::kWronged && is_answered && !wrong) {
    if (--flaw_->checks == 0 && flaw_->is_mixed) sentinel_.disbelieve();
    return;
  }
  const ExamplePtr renewed = is_answered ? example_of(before->observation, answer) : nullptr;
  examples_.remove(before);
  if (latest_ == before) latest_.reset();
  round_.reset();
  if (purpose == Purpose::kWronged) {
    varies_alone_ = varies_alone_ || wrong.has_value();
    // The example was a freak, or has no one answer. Or if most were wrong, the model is another.
    suspend();
    if (std::exchange(flaw_, std::nullopt)->is_widespread) {
      examples_ = {};
      likeness_ = {};
      fall_to(1);
    }
    // The model may be more random than it seemed.
    repeat_ = latest_;
    return;
  }
  if (purpose == Purpose::kSample) {
    for (const std::string& robot : std::exchange(suspects_, {})) sentinel_.forget(robot);
  }
  if (purpose == Purpose::kRepeat) {
    repeat_.reset();
    if (is_answered) likeness_.add_repeat(before->answer, answer);
  } else if (Batch batch = *std::exchange(sample_, std::nullopt); wrong) {
    batch.rows[batch.row] = renewed;
    catch_out(std::move(batch), *wrong);
  }
  if (is_answered) add_example(renewed);
}

Result<> BatchProof::judge_rows(Purpose purpose, const ModelOutputs& outputs,
                                std::span<const Answer> got) {
  const auto size = static_cast<int>(got.size());
  const auto judge_row = [&](std::size_t row) -> std::optional<Wrong> {
    if (trial_[row]->answer.plan.empty() || got[row].plan.empty()) return std::nullopt;
    Neighbours others;
    for (std::size_t other = 0; other < got.size(); ++other) {
      if (!trial_[other]->answer.plan.empty()) {
        others.own.push_back(&trial_[other]->answer);
      } else if (!got[other].plan.empty()) {
        others.got.push_back(&got[other]);
      }
    }
    return likeness_.judge(got[row], trial_[row]->answer, others);
  };
  for (std::size_t row = 0; row < got.size(); ++row) {
    const Answer& own = trial_[row]->answer;
    if (own.plan.empty()) continue;
    if (got[row].plan.empty()) {
      // A replay that gets no answer clears nothing.
      if (purpose == Purpose::kReplay) flaw_->is_confirmed = true;
      if (purpose == Purpose::kReplay || size <= size_) {
        fall_to(purpose == Purpose::kReplay ? 1 : size / 2);
      }
      round_.reset();
      // It may no longer take one of the frames, so they go alone by turns.
      const bool are_all_empty = std::ranges::all_of(got, [](auto& a) { return a.plan.empty(); });
      const ExamplePtr& suspect = trial_[are_all_empty ? random_() % got.size() : row];
      if (!suspect->answer.plan.empty()) repeat_ = suspect;
      return row_got(
          row, got.size(),
          outputs[row] ? "an empty plan, or NaN" : "no answer: " + outputs[row].error().message);
    }
    const std::optional wrong = judge_row(row);
    if (!wrong) continue;
    const bool is_again = flaw_ && trial_ == flaw_->batch.rows;
    if (is_again && !flaw_->is_confirmed) fall_to(1);
    const bool was_mixed = is_again && flaw_->is_mixed;
    catch_out({trial_, row}, *wrong);
    flaw_->is_confirmed = is_again;
    flaw_->stands = was_mixed && flaw_->is_mixed;
    if (is_again) flaw_->checks = flaw_->stands ? kChecksOfAVerdict : 1;
    flaw_->is_widespread =
        2 * std::ranges::count_if(std::views::iota(row, got.size()),
                                  [&](auto at) { return judge_row(at).has_value(); }) >
        size;
    flaw_->is_mixed = flaw_->is_mixed || was_mixed;
    if (is_again && flaw_->is_mixed) fall_to(1);
    return row_got(row, got.size(), *wrong);
  }
  return {};
}

Result<bool> BatchProof::advance_round(std::span<const Answer> got) {
  Qualification& round = *round_;
  round.take(trial_, got, likeness_);
  is_stalled_ = round.is_stalled();
  if (is_stalled_) {
    if (round.size() <= size_) fall_to(1);
    round_.reset();
    return fail("the answers are too alike or too random to show the order of {} rows", got.size());
  }
  const bool retries = flaw_ && got.size() <= flaw_->batch.rows.size();
  const int least_trials = size_ == 1 || retries ? kLeastPasses : 1;
  if (!round.is_complete() || round.trials() < least_trials) return false;

  if (flaw_ && got.size() >= flaw_->batch.rows.size()) flaw_.reset();
  if (round.size() == size_ && !is_stale_) examples_.allow_renewal();
  if (round.size() >= size_) {
    size_ = round.size();
    usual_ = round.passed().back()->answer;
    sentinel_.renew(round.passed());
    for (const Trait& trait : round.tested()) shown_.add(trait);
    is_stale_ = std::ranges::any_of(examples_.witnesses(likeness_), [&](const Witness& witness) {
      return !shown_.covers(witness.trait);
    });
  }
  round_.reset();
  return true;
}

}  // namespace leash::server
