#include "server/proof/batch_proof.h"

#include <algorithm>
#include <map>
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
constexpr int kChecksOfAVerdict = 16;
constexpr int kChecksOfADoubt = 3;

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
  const ExamplePtr example = example_of(row.observation, answer_in(output));
  if (example->answer.plan.empty() || is_refuted()) return;
  if (size_ == kLeastBatch) sentinel_.on_crowded_out();
  sentinel_.expect(row.whose(), example->answer);
  const bool is_stranger = tasks_.is_stranger(row.observation);
  tasks_.count(is_stranger);
  if (is_stranger) {
    tasks_.offer(example);
    if (!tasks_.has_most_strangers()) return;
    examples_ = {};
    singles_ = 0;
    suspend();
  }
  singles_ = std::min(singles_ + 1, kManySingles);
  add_example(example);
}

void BatchProof::take_made_up(const ModelRow& row, const RowOutput& output) {
  const ExamplePtr example = example_of(row.observation, answer_in(output));
  if (!example->answer.plan.empty()) add_example(example);
}

void BatchProof::drop_example(const ExamplePtr& example) {
  examples_.remove(example);
  if (latest_ == example) latest_.reset();
  round_.reset();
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
  if (!may_drive() || std::ssize(outputs) > size_) return false;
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
  if (is_on_probation() && !twins_agree(rows, known, got)) return false;
  doubt_credit_ = std::min(doubt_credit_ + 1, kMostDoubts * kBatchesPerDoubt);
  if (!is_on_probation() && (has_suspects() || doubt_credit_ >= kBatchesPerDoubt)) {
    if (const std::vector moved = sentinel_.traded(rows, got); !moved.empty()) {
      if (has_suspects()) return false;
      doubt_credit_ -= kBatchesPerDoubt;
      sample(rows, known, moved.front(), got);
      for (const std::size_t row : moved) suspects_.push_back(rows[row].whose());
      return false;
    }
  }
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (got[row].plan.empty()) continue;
    sentinel_.expect(rows[row].whose(), got[row]);
    tasks_.count(/*is_stranger=*/false);
    // No trial has shown that this value keeps to its row.
    for (const std::string& name : likeness_.differing(got[row], usual_, Likeness::kWrongGap)) {
      if (shown_.covers({Trait::kNamed, name})) continue;
      sample(rows, known, row, got);
      suspend();
      return false;
    }
  }
  if (const std::size_t row = 1 + random_() % (rows.size() - 1);
      ++batches_ % kBatchesPerSample == 0 && !got[row].plan.empty() && !has_suspects()) {
    sample(rows, known, row, got);
  }
  if (!sentinel_.passes(known, all)) return false;
  if (is_on_probation()) ++passed_;
  return true;
}

// If two rows of one frame got different answers, the frame goes alone next.
bool BatchProof::twins_agree(std::span<const ModelRow> rows, const Known& known,
                             std::span<const Answer> got) {
  std::map<const wire::Observation*, std::size_t> firsts;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const std::size_t twin = firsts.emplace(&rows[row].observation, row).first->second;
    if (got[row].plan.empty() != got[twin].plan.empty()) return false;
    if (got[row].plan.empty() || !likeness_.judge(got[row], got[twin])) continue;
    sample(rows, known, random_.chance(0.5) ? row : twin, got);
    passed_ = 0;
    suspects_ = {rows[row].whose()};
    return false;
  }
  return 2 * firsts.size() == rows.size();
}

void BatchProof::sample(std::span<const ModelRow> rows, const Known& known, std::size_t row,
                        std::span<const Answer> got) {
  if (purpose_ == Purpose::kSample) purpose_ = Purpose::kNone;
  sample_ = {copy_of(rows, known), row + (known.first ? 1 : 0)};
  sample_->rows[sample_->row] = example_of(rows[row].observation, got[row]);
  for (std::size_t other = 0; other < rows.size(); ++other) {
    if (&rows[other].observation == &rows[row].observation || got[other].plan.empty()) continue;
    sample_->others.push_back(got[other]);
  }
}

void BatchProof::catch_out(Batch batch, const Wrong& wrong) {
  flaw_ = Flaw{.batch = std::move(batch),
               .is_mixed = wrong.is_anothers,
               .checks = wrong.is_anothers ? kChecksOfAVerdict : kChecksOfADoubt};
  if (wrong.is_anothers) passed_ = 0;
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
  if (is_refuted()) return {};
  if (is_open()) return {Purpose::kReplay, flaw_->batch.rows};
  if (sample_) return {Purpose::kSample, {sample_->rows[sample_->row]}};
  if (repeat_ || (latest_ && wants_repeat())) {
    return {Purpose::kRepeat, {repeat_ ? repeat_ : latest_}};
  }
  if (tasks_.next()) return {Purpose::kProbe, {tasks_.next()}};
  if (tasks_.has_many_strangers()) return {};
  if (wants_repeat() || examples_.all().empty() || singles_ < least_singles_) return {};
  if (needs_order_ && !examples_.are_varied(likeness_)) return {};
  if (const ExamplePtr cross = next_cross(size)) return {Purpose::kCross, {cross}};
  return {Purpose::kRound, next_of_round(size)};
}

// Robots that all cruise get one plan, and each round would take many trials. A real frame under
// another robot's instruction gets another plan.
ExamplePtr BatchProof::next_cross(int size) {
  if (singles_ < size || crosses_ == kMostCrosses ||
      examples_.kinds(likeness_) >= std::min(size, kMostExamples)) {
    return nullptr;
  }
  const ExampleRows& all = examples_.all();
  wire::Observation frame = all[crosses_ % all.size()]->observation;
  for (std::size_t nth = 1; nth < all.size(); ++nth) {
    const std::string& other = all[(crosses_ + nth) % all.size()]->observation.instruction();
    if (other == frame.instruction()) continue;
    frame.set_instruction(other);
    ++crosses_;
    return example_of(frame);
  }
  return nullptr;
}

ExampleRows BatchProof::next_of_round(int size) {
  if (!round_ || round_->size() != size) {
    std::vector witnesses = examples_.witnesses(likeness_);
    // A task that has taken part in one round of this proof need not be in each.
    std::erase_if(witnesses, [&](const Witness& one) {
      return !is_stale_ && one.trait.kind <= Trait::kGoal && shown_.covers(one.trait);
    });
    round_.emplace(size, std::move(witnesses), needs_order_);
  }
  if (!flaw_ || round_->trials() > 0 || size > std::ssize(flaw_->batch.rows)) {
    return round_->next_trial(examples_.all(), random_);
  }
  // Each round starts with as much of the batch that failed as it has room for.
  const ExampleRows& failed = flaw_->batch.rows;
  const std::size_t row = flaw_->batch.row;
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
    if (purpose == Purpose::kWronged) {
      judge_wronged(got.front());
    } else if (purpose == Purpose::kCross) {
      if (!got.front().plan.empty()) add_example(example_of(trial_[0]->observation, got.front()));
    } else if (purpose != Purpose::kProbe) {
      judge_alone(purpose, got.front());
    } else if (const std::optional pair = tasks_.judge(got.front(), likeness_)) {
      examples_.add_witness(*pair);
      suspend();
    }
    return false;
  }
  TRY(judge_rows(purpose, outputs, got));
  if (purpose == Purpose::kRound) return advance_round(got);
  if (++flaw_->passes == kLeastPasses) flaw_.reset();
  return false;
}

// The frame of a row that was wrong has gone alone.
void BatchProof::judge_wronged(const Answer& answer) {
  const bool is_answered = !answer.plan.empty();
  // A passing error must not excuse a flaw, and no error excuses a mix-up.
  if (!is_answered && ++flaw_->silences < kMostSilences) return;
  if (is_answered ? !likeness_.judge(answer, trial_.front()->answer) : flaw_->is_mixed) {
    --flaw_->checks;
    if (is_refuted()) fall_to(1);
    return;
  }
  drop_example(trial_.front());
  varies_alone_ = varies_alone_ || is_answered;
  // The example was a freak, or has no one answer. Or if most were wrong, the model is another.
  suspend();
  if (std::exchange(flaw_, std::nullopt)->is_widespread) {
    examples_ = {};
    likeness_ = {};
    fall_to(1);
  }
  // The model may be more random than it seemed.
  repeat_ = latest_;
}

void BatchProof::judge_alone(Purpose purpose, const Answer& answer) {
  const ExamplePtr before = trial_.front();
  const bool is_answered = !answer.plan.empty();
  const std::optional wrong = is_answered ? likeness_.judge(answer, before->answer) : std::nullopt;
  const ExamplePtr renewed = is_answered ? example_of(before->observation, answer) : nullptr;
  drop_example(before);
  if (purpose == Purpose::kSample) {
    for (const RobotKey& robot : std::exchange(suspects_, {})) sentinel_.forget(robot);
  }
  if (purpose == Purpose::kRepeat) {
    repeat_.reset();
    if (is_answered) likeness_.add_repeat(before->answer, answer);
  } else if (Batch batch = *std::exchange(sample_, std::nullopt); wrong) {
    batch.rows[batch.row] = renewed;
    Neighbours others;
    // New weights would make it wrong too, but would give no other row its answer.
    for (const Answer& other : batch.others) {
      if (likeness_.gap(other, answer) <= 1) others.got.push_back(&other);
    }
    const Wrong how = likeness_.judge(before->answer, answer, others).value_or(*wrong);
    catch_out(std::move(batch), how);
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
    catch_out({trial_, row}, *wrong);
    flaw_->is_confirmed = is_again && !flaw_->is_mixed;
    if (flaw_->is_confirmed) flaw_->checks = 1;
    flaw_->is_widespread =
        2 * std::ranges::count_if(std::views::iota(row, got.size()),
                                  [&](auto at) { return judge_row(at).has_value(); }) >
        size;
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
  if (is_on_probation()) ++passed_;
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
