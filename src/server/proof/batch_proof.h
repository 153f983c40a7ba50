// Shows that one load of a model gives each row of a batch its own answer.
//
// A trial puts examples to the model in a batch, and each row must get the answer that it got
// alone. A size is proved by a round of trials that tells every two of its places apart, and tests
// each trait of the examples. After that, every real batch ends in a row whose answer is known.
// A batch that got a wrong answer is kept, and has to pass before any other does.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/random.h"
#include "server/proof/examples.h"

namespace leash::server {

inline constexpr int kLeastBatch = 3;  // Two robots' rows, and the known one.

// The rows of a real batch whose answers are known.
struct Known {
  ExamplePtr first;  // Only while robots often get the same plan as `last`.
  ExamplePtr last;

  [[nodiscard]] int count() const { return (first ? 1 : 0) + (last ? 1 : 0); }
};

class BatchProof {
 public:
  explicit BatchProof(std::uint64_t seed) : random_(seed) {}

  // Every size up to this one has been proved. A size counts the known row.
  [[nodiscard]] int size() const { return size_; }
  // No batch may drive until a round of that size has passed again.
  [[nodiscard]] bool is_suspended() const { return size_ > 1 && (is_stale_ || is_open()); }
  void suspend() { is_stale_ = true; }
  // The most real rows that a call may hold now.
  [[nodiscard]] int rows() const { return is_suspended() ? 1 : std::max(1, size_ - known_rows()); }
  [[nodiscard]] int known_rows() const { return two_known_for_ > 0 ? 2 : 1; }
  // A frame whose task no trial has covered goes alone, and so becomes an example.
  [[nodiscard]] bool covers(const ModelRow& row) const {
    return shown_.covers_task_of(row.observation);
  }
  // Many answers have been too alike, or too random, for any trial.
  [[nodiscard]] bool lacks_examples() const;
  // The last trial failed only because its round had ceased to show more.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // A row of a real batch is in doubt, and the next trial will settle that.
  [[nodiscard]] bool has_suspects() const { return !suspects_.empty(); }
  // A row that seemed wrong in a batch has got two different answers alone, too.
  [[nodiscard]] bool varies_alone() const { return varies_alone_; }
  // From now on a round passes without showing an order. No robot may drive on such a proof.
  void waive_order() { needs_order_ = false; }

  // Takes the answer to a real call of one row.
  void take_single(const ModelRow& row, const RowOutput& output);
  // Which row of a real batch should go first, to leave most choice of a known row.
  [[nodiscard]] std::size_t first_of(std::span<const ModelRow> rows) const;
  // For a real batch of these rows. It needs rows() > 1.
  Known known_for(std::span<const ModelRow> rows);
  // Takes the outcome of a real batch, with the outputs of its `known` rows. True if its answers
  // may drive, and an error if the model was caught out.
  Result<bool> admit(std::span<const ModelRow> rows, const Known& known,
                     const ModelOutputs& outputs);

  // The frames of the next trial on the way to proving `size`, which skips no size that is used.
  // None while examples are lacking. They are valid until the next call of any other method.
  std::vector<ModelRow> next_trial(int size);
  // Takes its outcome. True once it has proved that size, and false if it takes more trials.
  Result<bool> judge(const ModelOutputs& outputs);

 private:
  static constexpr int kTwoKnownCalls = 16;
  // Plans also trade by chance, and each doubt costs a batch and a trial.
  static constexpr int kBatchesPerDoubt = 128;
  static constexpr int kMostDoubts = 4;

  using Rows = std::vector<ExamplePtr>;
  using Pairs = std::set<std::pair<std::size_t, std::size_t>>;  // Of places.
  enum class Purpose : std::uint8_t { kNone, kRepeat, kSample, kWronged, kReplay, kRound };

  // A batch, and the row of it that is in question.
  struct Batch {
    Rows rows;
    std::size_t row = 0;
  };
  struct Flaw {
    Batch batch;
    bool is_mixed = false;       // The row got another's answer.
    bool is_confirmed = false;   // The batch has failed twice.
    bool is_widespread = false;  // Most rows were wrong.
    int checks =
        3;  // The row must yet get its own answer so often alone, for the batch to be blamed.
    int silences = 0;  // Calls of that row alone that got no answer.
    int passes = 0;
  };
  struct Round {
    int size = 0;
    Pairs untold;  // By their plans.
    std::vector<std::pair<Witness, Pairs>> untold_by_name;
    std::vector<Witness> untested;
    std::vector<Trait> tested;
    Rows passed;
    int trials = 0;
    int idle_trials = 0;  // In a row, that showed nothing new.
  };

  [[nodiscard]] bool is_open() const { return flaw_ && !flaw_->is_confirmed; }
  [[nodiscard]] bool wants_repeat() const;
  void add_example(const ExamplePtr& example);
  void fall_to(int size);
  void catch_out(Batch batch, const Wrong& wrong);
  [[nodiscard]] std::vector<std::size_t> traded(std::span<const ModelRow> rows,
                                                std::span<const Answer> got) const;
  void sample(std::span<const ModelRow> rows, const Known& known, std::size_t row,
              const Answer& answer);

  std::pair<Purpose, Rows> choose_trial(int size);
  ExamplePtr unlike(std::span<const Answer* const> answers, const wire::Observation& first,
                    std::size_t place);
  Rows next_of_round(int size);
  void judge_alone(Purpose purpose, const Answer& answer);
  Result<> judge_rows(Purpose purpose, const ModelOutputs& outputs, std::span<const Answer> got);
  Result<bool> advance_round(std::span<const Answer> got);

  Random random_;
  Likeness likeness_;
  Examples examples_;
  int singles_ = 0;
  int batches_ = 0;
  int calls_since_alike_ = kTwoKnownCalls;
  int two_known_for_ = 0;  // So many more calls.
  bool needs_order_ = true;
  bool is_stalled_ = false;
  bool varies_alone_ = false;

  int size_ = 1;
  bool is_stale_ = false;
  Traits shown_;
  Rows known_;  // They passed the last round.
  // By place: the last example that stood there, and the last that ended a call there.
  std::map<std::size_t, ExamplePtr> last_in_, last_ending_in_;
  std::map<std::string, Answer> expected_;  // Each robot's last answer.
  std::vector<std::string> suspects_;       // Robots of `sample_` that seemed to have traded plans.
  int doubt_credit_ = kMostDoubts * kBatchesPerDoubt;

  ExamplePtr latest_;            // Its answer is fresh, so a repeat of it shows the noise.
  ExamplePtr repeat_;            // It goes alone next.
  std::optional<Batch> sample_;  // A real one. Its row goes alone before the next trial.
  std::optional<Flaw> flaw_;
  int passes_to_clear_ = 2;  // A mixed batch.

  std::optional<Round> round_;
  Purpose purpose_ = Purpose::kNone;  // Of the trial under way, unless it has been overtaken.
  Rows trial_;
};

}  // namespace leash::server
