// Shows that one load of a model gives each row of a batch its own answer.
//
// A trial puts examples to the model in a batch, and each row must get the answer that it got
// alone. A Qualification of such trials proves a size, and a Sentinel then watches the real
// batches. If a row gets another's answer, though its frame repeats alone, this load gets no more
// batches. A batch that got any other wrong answer is kept, and has to pass before any other does.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/random.h"
#include "server/proof/qualification.h"
#include "server/proof/sentinel.h"
#include "server/proof/task_probe.h"

namespace leash::server {

inline constexpr int kLeastBatch = 3;  // Two robots' rows, and the known one.

class BatchProof {
 public:
  explicit BatchProof(std::uint64_t seed, TaskInputs inputs = {})
      : random_(seed),
        sentinel_(likeness_, random_()),
        tasks_(std::move(inputs), examples_, shown_) {}
  BatchProof(const BatchProof&) = delete;
  BatchProof& operator=(const BatchProof&) = delete;

  // Every size up to this one has been proved. A size counts the known row.
  [[nodiscard]] int size() const { return size_; }
  // No batch may drive until a round of that size has passed again.
  [[nodiscard]] bool is_suspended() const { return size_ > 1 && (is_stale_ || is_open()); }
  void suspend() { is_stale_ = true; }
  [[nodiscard]] bool may_drive() const { return size_ >= kLeastBatch && !is_suspended(); }
  // Too few batches have had every row checked. Meanwhile a real batch must hold each frame twice.
  [[nodiscard]] bool is_on_probation() const { return needs_order_ && passed_ < kLeastChecks; }
  [[nodiscard]] int copies() const { return is_on_probation() ? 2 : 1; }
  [[nodiscard]] int checks_left() const { return kLeastChecks - passed_; }
  // The frames so far were made up. The largest size must pass with real ones before any drives.
  void forget_frames();
  // The load has mixed up rows. Nothing undoes that.
  [[nodiscard]] bool is_refuted() const { return flaw_ && flaw_->is_mixed && flaw_->checks == 0; }
  // The most real rows that a call should hold now.
  [[nodiscard]] int rows() const {
    return may_drive() && !tasks_.has_many_strangers() ? rows_in(size_) : 1;
  }
  [[nodiscard]] int rows_in(int size) const {
    return std::max(1, (size - known_rows()) / copies());
  }
  [[nodiscard]] int size_of(int rows) const {
    return rows > 1 ? rows * copies() + known_rows() : 1;
  }
  [[nodiscard]] int known_rows() const { return sentinel_.rows(); }
  [[nodiscard]] const ExampleRows& examples() const { return examples_.all(); }
  [[nodiscard]] Sentinel& sentinel() { return sentinel_; }
  // A frame whose task no trial has covered goes alone, and so becomes an example.
  [[nodiscard]] bool covers(const ModelRow& row) const {
    return shown_.covers_task_of(row.observation) &&
           tasks_.may_join(row.observation, sentinel_.known());
  }
  // The fleet's tasks differ, and the model's answers have not been seen to follow them.
  [[nodiscard]] bool ignores_tasks() const {
    return tasks_.is_in_vain() && tasks_.has_many_strangers();
  }
  // Many answers have been too alike, or too random, for any trial.
  [[nodiscard]] bool lacks_examples() const;
  // The last trial failed only because its round had ceased to show more.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // A wrong row, a doubtful one or a new task raises one, which the next trials will settle.
  [[nodiscard]] bool has_question() const { return is_open() || has_suspects() || tasks_.next(); }
  // A row that seemed wrong in a batch has got two different answers alone, too.
  [[nodiscard]] bool varies_alone() const { return varies_alone_; }
  // From now on a round passes without showing an order. No robot may drive on such a proof.
  void waive_order() { needs_order_ = false; }

  // Takes the answer to a real call of one row.
  void take_single(const ModelRow& row, const RowOutput& output);
  // Likewise for a made-up frame, whose task means nothing.
  void take_made_up(const ModelRow& row, const RowOutput& output);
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
  // Plans also trade by chance, and each doubt costs a batch and a trial.
  static constexpr int kBatchesPerDoubt = 128;
  static constexpr int kMostDoubts = 4;
  // A model that mixes up one batch in five passes so many less than once in a thousand loads.
  static constexpr int kLeastChecks = 32;

  static constexpr int kMostCrosses = 8;

  enum class Purpose : std::uint8_t {
    kNone,
    kRepeat,
    kProbe,
    kCross,
    kSample,
    kWronged,
    kReplay,
    kRound
  };

  // A batch, and the row of it that is in question.
  struct Batch {
    ExampleRows rows;
    std::size_t row = 0;
    std::vector<Answer> others;  // Of a sample: what the other frames got.
  };
  struct Flaw {
    Batch batch;
    bool is_mixed = false;       // The row got another's answer.
    bool is_confirmed = false;   // The batch has failed twice.
    bool is_widespread = false;  // Most rows were wrong.
    int checks = 0;              // The row must yet get its own answer so often alone.
    int silences = 0;            // Calls of that row alone that got no answer.
    int passes = 0;
  };

  [[nodiscard]] bool has_suspects() const { return !suspects_.empty(); }
  [[nodiscard]] bool is_open() const { return flaw_ && !flaw_->is_confirmed; }
  [[nodiscard]] bool wants_repeat() const;
  void add_example(const ExamplePtr& example);
  void drop_example(const ExamplePtr& example);
  void fall_to(int size);
  void catch_out(Batch batch, const Wrong& wrong);
  void sample(std::span<const ModelRow> rows, const Known& known, std::size_t row,
              std::span<const Answer> got);
  bool twins_agree(std::span<const ModelRow> rows, const Known& known, std::span<const Answer> got);

  std::pair<Purpose, ExampleRows> choose_trial(int size);
  ExamplePtr next_cross(int size);
  ExampleRows next_of_round(int size);
  void judge_wronged(const Answer& answer);
  void judge_alone(Purpose purpose, const Answer& answer);
  Result<> judge_rows(Purpose purpose, const ModelOutputs& outputs, std::span<const Answer> got);
  Result<bool> advance_round(std::span<const Answer> got);

  Random random_;
  Likeness likeness_;
  Sentinel sentinel_;
  Examples examples_;
  int singles_ = 0;
  int least_singles_ = 0;
  int crosses_ = 0;
  int batches_ = 0;
  bool needs_order_ = true;
  bool is_stalled_ = false;
  bool varies_alone_ = false;

  int size_ = 1;
  bool is_stale_ = false;
  int passed_ = 0;  // Batches whose rows were all checked, since the last sign of a mix-up.
  Traits shown_;
  TaskProbe tasks_;
  Answer usual_;  // It passed the last round, and so has the named values that have never varied.
  std::vector<RobotKey> suspects_;  // Robots of `sample_` that seemed to have traded plans.
  int doubt_credit_ = kMostDoubts * kBatchesPerDoubt;

  ExamplePtr latest_;            // Its answer is fresh, so a repeat of it shows the noise.
  ExamplePtr repeat_;            // It goes alone next.
  std::optional<Batch> sample_;  // A real one. Its row goes alone before the next trial.
  std::optional<Flaw> flaw_;

  std::optional<Qualification> round_;
  Purpose purpose_ = Purpose::kNone;  // Of the trial under way, unless it has been overtaken.
  ExampleRows trial_;
};

}  // namespace leash::server
