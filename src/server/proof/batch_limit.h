// Decides when a model's batches go on trial: one size more while trials pass and real calls
// come near the limit, ever more rarely while they fail, and a proved size again when it is in
// doubt or its proof is old. All of it is about one load of the model.
#pragma once

#include <algorithm>
#include <set>

#include "base/random.h"
#include "server/learn/curve.h"
#include "server/proof/back_off.h"
#include "server/proof/batch_proof.h"

namespace leash::server {

class BatchLimit {
 public:
  // `most` counts the known row.
  BatchLimit(int most, TaskInputs inputs, std::uint64_t seed, Warn warn)
      : most_(most), random_(seed), warn_(std::move(warn)), proof_(random_(), std::move(inputs)) {}

  // Takes over what is true of any load at this address.
  void succeed(const BatchLimit& earlier);

  [[nodiscard]] BatchProof& proof() { return proof_; }
  [[nodiscard]] const BatchProof& proof() const { return proof_; }
  // The most real rows to offer relays.
  [[nodiscard]] int rows() const;
  void on_real_call(int rows) {
    largest_call_ = std::max(largest_call_, rows);
    is_idle_ = false;
  }
  // A real batch of so many rows failed. Frames that are known to be good will show whether it
  // must.
  void doubt(int rows);
  // The next routine trial comes sooner, by that share of the batches between two.
  void hasten_trial(double share);
  // The model was lost, and may be another now.
  void on_return();

  // Until its server joins the pool, a load is tried on kept or made-up frames, without a pause.
  // This is true while a trial is left that is worth it, and none has failed.
  [[nodiscard]] bool rehearses(const Curve& curve) const;
  void take_made_up(const ModelRow& row, const RowOutput& output);
  // Real frames on which the next load can be proved. Their answers say nothing of that load.
  [[nodiscard]] ExampleRows frames_to_keep() const;
  void take_kept(const ModelRow& row, const RowOutput& output);
  // As next_trial(). None: it needs another made-up frame.
  std::vector<ModelRow> next_rehearsal(const Curve& curve);
  void join();

  // Takes the outcome of a real call, and the outputs of its `known` rows from it.
  // False if its answers must not drive.
  bool admit(std::span<const ModelRow> rows, const Known& known, ModelOutputs& outputs);

  // As BatchProof's, but none unless one is due.
  std::vector<ModelRow> next_trial(Instant now, const Curve& curve);
  // A trial will fall due as the next batch ends.
  [[nodiscard]] bool trial_follows() const;
  // The model has yet to answer a call of this size.
  [[nodiscard]] bool may_compile(int size) const { return size > compiled_; }
  // False if the trial's time is not to be believed.
  bool end_trial(Instant now, Duration took, const ModelOutputs& outputs, const Curve& curve);
  // It showed nothing.
  void drop_trial(Instant now, Duration took);

 private:
  [[nodiscard]] int next_size() const;
  [[nodiscard]] bool gains_little(const Curve& curve) const;
  [[nodiscard]] bool promises_little(const Curve& curve) const;
  [[nodiscard]] int size_to_repeat() const;
  [[nodiscard]] bool hurries(const Curve& curve) const;
  [[nodiscard]] bool rehearses_next_size(const Curve& curve) const;
  void tell(std::string_view where, int size, const std::string& why);

  int most_;
  bool has_joined_ = false;
  bool is_idle_ = false;  // No real call has come since the last trial began.
  bool has_kept_frames_ = false;
  int made_up_ = 0;
  Random random_;
  Warn warn_;
  BatchProof proof_;
  int largest_call_ = 1;
  int compiled_ = 1;
  std::set<int> doubted_;
  int unchecked_ = 0;  // Real batches, since a trial last fell due for them.
  int largest_unchecked_ = 0;
  int on_trial_ = 0;          // The size that the trial under way is to prove.
  bool repeating_ = false;    // A trial that was slow.
  std::pair<int, int> told_;  // The size that failed, and the one that was left.
  Instant next_trial_ = Instant::min();
  Instant next_unwanted_ = Instant::min();
  Instant proof_expires_ = kNever;
  BackOff back_off_;
};

}  // namespace leash::server
