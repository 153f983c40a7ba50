// Decides when a model's batches go on trial: one size more while trials pass and real calls
// come near the limit, ever more rarely while they fail, and a proved size again when it is in
// doubt or its proof is old.
#pragma once

#include <algorithm>

#include "base/random.h"
#include "server/batch_proof.h"
#include "server/curve.h"

namespace leash::server {

class BatchLimit {
 public:
  BatchLimit(int most, std::uint64_t seed, Warn warn)
      : most_(most), random_(seed), warn_(std::move(warn)), proof_(most) {}

  [[nodiscard]] BatchProof& proof() { return proof_; }
  // The most rows to offer relays.
  [[nodiscard]] int rows() const;
  void on_real_call(int size) { largest_call_ = std::max(largest_call_, size); }
  // A real call of this size failed. Frames that are known to be good will show whether it must.
  void doubt(int size);
  void start_over();

  // As BatchProof's, but none unless one is due.
  std::vector<ModelRow> next_trial(Instant now, const Curve& curve);
  // False if the trial's time is not to be believed.
  bool end_trial(Instant now, Duration took, const ModelOutputs& outputs, const Curve& curve);

 private:
  int most_;
  Random random_;
  Warn warn_;
  BatchProof proof_;
  int largest_call_ = 1;
  int doubted_ = 0;
  int failed_at_ = 0;       // The size whose trial last failed, until it passes.
  bool repeating_ = false;  // A trial that was slow.
  Instant next_trial_ = Instant::min();
  Instant next_growth_ = Instant::min();
  Instant next_unwanted_ = Instant::min();
  Instant proof_expires_ = kNever;
  Duration back_off_{};
};

}  // namespace leash::server
