#include "server/proof/batch_proof.h"

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <tuple>

#include "base/try.h"

namespace leash::server {
namespace {

constexpr int kManySingles = 256;
constexpr int kMostRepeats = 24;
constexpr int kBatchesPerSample = 64;
constexpr std::size_t kMostExpected = 4096;
constexpr int kMostIdleTrials = 8;
constexpr int kMostSilences = 8;
// One freak answer that matches a freak example could pass once by luck.
constexpr int kLeastPasses = 2;
constexpr int kMostPasses = 128;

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
  copy.push_back(known.last);
  return copy;
}

bool holds(const std::vector<ExamplePtr>& rows, const ExamplePtr& example) {
  return std::ranges::find(rows, example) != rows.end();
}

int traits_apart(const wire::Observation& one, const wire::Observation& other) {
  return (one.instruction() == other.instruction() ? 0 : 1) +
         (one.goal_digest() == other.goal_digest() ? 0 : 1);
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

void BatchProof::take_single(const ModelRow& row, const RowOutput& output) {
  Answer answer = answer_in(output);
  if (answer.plan.empty()) return;
  if (size_ == kLeastBatch) two_known_for_ = std::max(0, two_known_for_ - 1);
  singles_ = std::min(singles_ + 1, kManySingles);
  if (expected_.size() >= kMostExpected) expected_.clear();
  expected_[std::string(row.robot)] = answer;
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

// An example that differs from these answers, and from the last in its place, is of another task
// than `first`, and is far from those answers, in that order. Only one that differs from the last
// shows a row that was left unwritten, and only one of another task shows a model that gives all
// rows the first's.
ExamplePtr BatchProof::unlike(std::span<const Answer* const> answers,
                              const wire::Observation& first, std::size_t place) {
  const auto merit = [&](const ExamplePtr& example) {
    const wire::Observation& mine = example->observation;
    double gap = 4;
    bool is_distinct = true;
    for (const Answer* answer : answers) {
      gap = std::min(gap, likeness_.gap(*answer, example->answer));
      is_distinct = is_distinct && likeness_.are_distinct(*answer, example->answer);
    }
    const auto differs = [&](const ExamplePtr& last) {
      return !last || likeness_.are_distinct(last->answer, example->answer);
    };
    // Chance has a part, in case the model keeps older answers.
    return std::tuple(is_distinct, differs(last_in_[place]) && differs(last_ending_in_[place]),
                      traits_apart(mine, first), (gap + 1e-9) * random_.uniform(0.5, 1));
  };
  std::vector<std::tuple<bool, bool, int, double>> merits(known_.size());
  std::ranges::transform(known_, merits.begin(), merit);
  last_in_[place] = known_[std::ranges::max_element(merits) - merits.begin()];
  return last_ending_in_[place] = last_in_[place];
}

std::size_t BatchProof::first_of(std::span<const ModelRow> rows) const {
  const auto choice = [&](const ModelRow& row) {
    int apart = 0;
    for (const ExamplePtr& example : known_)
      apart += traits_apart(example->observation, row.observation);
    return apart;
  };
  return std::ranges::max_element(rows, {}, choice) - rows.begin();
}

// A row that has moved shows only if its answer is the only one of its kind, or by trading places
// with another known row.
Known BatchProof::known_for(std::span<const ModelRow> rows) {
  if (known_rows() == 2) {
    const ExamplePtr first = known_[random_() % known_.size()];
    return {first, unlike(std::array{&first->answer}, first->observation, rows.size() + 1)};
  }
  std::vector<const Answer*> answers;
  for (const ModelRow& row : rows) {
    const auto last = expected_.find(std::string(row.robot));
    if (last != expected_.end()) answers.push_back(&last->second);
  }
  return {.last = unlike(answers, rows.front().observation, rows.size())};
}

Result<bool> BatchProof::admit(std::span<const ModelRow> rows, const Known& known,
                               const ModelOutputs& outputs) {
  if (is_suspended() || std::ssize(outputs) > size_) return false;
  const std::vector all = answers_in(outputs);
  const std::span got = std::span(all).subspan(known.first ? 1 : 0, rows.size());
  const Answer& own = known.last->answer;
  Neighbours others;
  if (known.first) others.own = {&known.first->answer, &own};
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
    if (const std::vector moved = traded(rows, got); !moved.empty()) {
      if (has_suspects()) return false;
      doubt_credit_ -= kBatchesPerDoubt;
      sample(rows, known, moved.front(), got[moved.front()]);
      for (const std::size_t row : moved) suspects_.emplace_back(rows[row].robot);
      return false;
    }
  }
  if (expected_.size() >= kMostExpected) expected_.clear();
  bool are_alike = true;
  bool stands_out = true;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (got[row].plan.empty()) continue;
    expected_[std::string(rows[row].robot)] = got[row];
    are_alike = are_alike && !likeness_.are_distinct(got[row], all.back());
    stands_out = stands_out && likeness_.tells_apart(all.back(), own, got[row]);
    // No trial has shown that this value keeps to its row.
    for (const std::string& name : likeness_.differing(got[row], own, Likeness::kWrongGap)) {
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
  // One such likeness may be chance, but the next is likely to come soon.
  two_known_for_ = std::max(0, two_known_for_ - 1);
  calls_since_alike_ = std::min(calls_since_alike_ + 1, kTwoKnownCalls);
  if (!stands_out && std::exchange(calls_since_alike_, 0) < kTwoKnownCalls) {
    two_known_for_ = kTwoKnownCalls;
  }
  if (known.first) return likeness_.tells_apart(all.back(), own, known.first->answer);
  return are_alike || stands_out;
}

// No known row sees two others trade places. But a robot's plan is seldom far more like a
// neighbour's last than its own, and still more seldom is that neighbour's too.
std::vector<std::size_t> BatchProof::traded(std::span<const ModelRow> rows,
                                            std::span<const Answer> got) const {
  constexpr double kMargin = 3;
  std::map<std::size_t, const Answer*> lasts;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const auto last = expected_.find(std::string(rows[row].robot));
    if (last != expected_.end() && !got[row].plan.empty()) lasts[row] = &last->second;
  }
  std::map<std::size_t, std::set<std::size_t>> sources;
  for (const auto& [row, own] : lasts) {
    const double change = likeness_.gap(got[row], *own);
    if (change <= Likeness::kWrongGap) continue;
    for (const auto& [other, theirs] : lasts) {
      if (kMargin * likeness_.gap(got[row], *theirs) < change) sources[row].insert(other);
    }
  }
  std::vector<std::size_t> moved;
  for (const auto& [row, others] : sources) {
    const auto has_moved = [&](std::size_t other) { return sources.contains(other); };
    if (std::ranges::any_of(others, has_moved)) moved.push_back(row);
  }
  return moved.size() > 1 ? moved : std::vector<std::size_t>();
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
  for (const ExamplePtr& example : trial_) {
    last_in_[rows.size()] = example;
    rows.push_back({.observation = example->observation});
  }
  if (!rows.empty()) last_ending_in_[rows.size() - 1] = trial_.back();
  return rows;
}

std::pair<BatchProof::Purpose, BatchProof::Rows> BatchProof::choose_trial(int size) {
  if (flaw_ && flaw_->checks > 0) return {Purpose::kWronged, {flaw_->batch.rows[flaw_->batch.row]}};
  if (flaw_ && (flaw_->is_mixed || !flaw_->is_confirmed)) {
    return {Purpose::kReplay, flaw_->batch.rows};
  }
  if (sample_) return {Purpose::kSample, {sample_->rows[sample_->row]}};
  if (repeat_ || (latest_ && wants_repeat())) {
    return {Purpose::kRepeat, {repeat_ ? repeat_ : latest_}};
  }
  if (wants_repeat() || examples_.all().empty()) return {};
  if (needs_order_ && !examples_.are_varied(likeness_)) return {};
  return {Purpose::kRound, next_of_round(size)};
}

BatchProof::Rows BatchProof::next_of_round(int size) {
  const auto places = static_cast<std::size_t>(size);
  if (!round_ || round_->size != size) {
    round_ = Round{.size = size, .untested = examples_.witnesses(likeness_)};
    for (std::size_t second = 1; needs_order_ && second < places; ++second) {
      for (std::size_t first = 0; first < second; ++first) round_->untold.emplace(first, second);
    }
  }
  if (round_->trials == 0) {
    round_->untold_by_name.clear();
    for (const Witness& witness : round_->untested) {
      if (witness.trait.kind != Trait::kNamed) continue;
      round_->untold_by_name.emplace_back(witness, round_->untold);
    }
  }
  // A value that is mostly alike, as `done` is, shows two places apart only if it is put to them.
  for (const auto& [witness, untold] : round_->untold_by_name) {
    if (untold.empty() || !round_->untold.empty() || round_->trials == 0) continue;
    const std::size_t bit = std::bit_floor(untold.begin()->first ^ untold.begin()->second);
    Rows rows;
    for (std::size_t place = 0; place < places; ++place) {
      rows.push_back((place & bit) != 0 ? witness.first : witness.second);
    }
    return rows;
  }
  // Each round starts with as much of the batch that failed as it has room for.
  if (flaw_ && round_->trials == 0 && places <= flaw_->batch.rows.size()) {
    Rows rows(flaw_->batch.rows.begin(), flaw_->batch.rows.begin() + size);
    if (flaw_->batch.row >= places) rows.back() = flaw_->batch.rows[flaw_->batch.row];
    return rows;
  }
  Rows rows;
  const auto take = [&](const ExamplePtr& example) {
    if (rows.size() < places && !holds(rows, example)) rows.push_back(example);
  };
  for (const Witness& witness : round_->untested) {
    take(witness.first);
    take(witness.second);
  }
  Rows others = examples_.all();
  std::ranges::shuffle(others, random_);
  std::ranges::for_each(others, take);
  while (rows.size() < places) rows.push_back(others[rows.size() % others.size()]);
  std::ranges::shuffle(rows, random_);
  // With fewer examples than places, those that are yet to be told apart should get different ones.
  for (std::size_t place = 1; place < places; ++place) {
    std::map<ExamplePtr, int> clashes;
    for (std::size_t earlier = 0; earlier < place; ++earlier) {
      if (round_->untold.contains({earlier, place})) ++clashes[rows[earlier]];
    }
    const auto fewest = [&](const ExamplePtr& example) { return clashes[example]; };
    std::swap(rows[place], *std::ranges::min_element(std::span(rows).subspan(place), {}, fewest));
    if (rows.size() > others.size() && fewest(rows[place]) > 0) {
      rows[place] = std::ranges::min(others, {}, fewest);
    }
  }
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
  if (++flaw_->passes < (flaw_->is_mixed ? passes_to_clear_ : kLeastPasses)) return false;
  // A flaw that comes and goes has ever more to show.
  if (flaw_->is_mixed) passes_to_clear_ = std::min(8 * passes_to_clear_, kMostPasses);
  flaw_.reset();
  return false;
}

void BatchProof::judge_alone(Purpose purpose, const Answer& answer) {
  const ExamplePtr before = trial_.front();
  const bool is_answered = !answer.plan.empty();
  const std::optional wrong = is_answered ? likeness_.judge(answer, before->answer) : std::nullopt;
  if (purpose == Purpose::kWronged && is_answered && !wrong) {
    --flaw_->checks;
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
    for (const std::string& robot : std::exchange(suspects_, {})) expected_.erase(robot);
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
    if (is_again) flaw_->checks = 1;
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
  Round& round = *round_;
  const auto tells = [&](std::size_t row, std::size_t other) {
    const Answer& own = trial_[row]->answer;
    return !own.plan.empty() && likeness_.tells_apart(got[row], own, trial_[other]->answer);
  };
  std::size_t shown =
      std::erase_if(
          round.untold,
          [&](auto at) { return tells(at.first, at.second) && tells(at.second, at.first); }) +
      std::erase_if(round.untested, [&](const Witness& witness) {
        const bool is_tested = holds(trial_, witness.first) && holds(trial_, witness.second);
        if (is_tested) round.tested.push_back(witness.trait);
        return is_tested;
      });
  bool are_named_told = true;
  for (auto& named : round.untold_by_name) {
    shown += std::erase_if(named.second, [&](auto at) {
      const Answer& one = trial_[at.first]->answer;
      const Answer& other = trial_[at.second]->answer;
      return !one.plan.empty() && !other.plan.empty() &&
             likeness_.gap(named.first.trait.name, one, other) > Likeness::kWrongGap;
    });
    are_named_told = are_named_told && named.second.empty();
  }
  for (const ExamplePtr& example : trial_) {
    if (!example->answer.plan.empty() && !holds(round.passed, example)) {
      round.passed.push_back(example);
    }
  }
  ++round.trials;
  round.idle_trials = shown > 0 ? 0 : round.idle_trials + 1;
  is_stalled_ = round.idle_trials == kMostIdleTrials;
  if (is_stalled_) {
    if (round.size <= size_) fall_to(1);
    round_.reset();
    return fail("the answers are too alike or too random to show the order of {} rows", got.size());
  }
  const bool retries = flaw_ && got.size() <= flaw_->batch.rows.size();
  const int least_trials = size_ == 1 || retries ? kLeastPasses : 1;
  if (!round.untold.empty() || !are_named_told || !round.untested.empty() ||
      round.trials < least_trials)
    return false;

  if (flaw_ && got.size() >= flaw_->batch.rows.size()) flaw_.reset();
  if (round.size == size_ && !is_stale_) {
    passes_to_clear_ = std::max(kLeastPasses, passes_to_clear_ / 2);
    examples_.allow_renewal();
  }
  if (round.size >= size_) {
    size_ = round.size;
    known_ = std::move(round.passed);
    for (const Trait& trait : round.tested) shown_.add(trait);
    is_stale_ = std::ranges::any_of(examples_.witnesses(likeness_), [&](const Witness& witness) {
      return !shown_.covers(witness.trait);
    });
  }
  round_.reset();
  return true;
}

}  // namespace leash::server
