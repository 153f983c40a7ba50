// Decides whether frames of different tasks may share a batch.
//
// A model that reads one row's instruction for all rows passes every trial in which instructions
// make no difference. So rows may differ in an input of their task only once a trial has held one
// frame under two values of that input, to which the model gives different answers. This finds
// such a pair among real tasks. Until then, a frame of another task than the examples' is a
// stranger, and goes alone.
#pragma once

#include <bitset>
#include <optional>

#include "server/proof/examples.h"

namespace leash::server {

class TaskProbe {
 public:
  // `examples`, and the traits that trials have `shown`, must outlive it.
  TaskProbe(TaskInputs inputs, const Examples& examples, const Traits& shown)
      : inputs_(std::move(inputs)), examples_(examples), shown_(shown) {}

  [[nodiscard]] bool may_join(const wire::Observation& frame, const ExampleRows& others) const;
  [[nodiscard]] bool is_stranger(const wire::Observation& frame) const;

  // Takes each real frame that was answered.
  void count(bool is_stranger) { (recent_ <<= 1)[0] = is_stranger; }
  // Relays should make up no batches, which would only be taken apart.
  [[nodiscard]] bool has_many_strangers() const { return 4 * recent_.count() > recent_.size(); }
  // The fleet has left the examples' task.
  [[nodiscard]] bool has_most_strangers() const { return 4 * recent_.count() > 3 * recent_.size(); }
  // The first probes have all shown nothing.
  [[nodiscard]] bool is_in_vain() const { return failures_ == kEagerProbes; }

  // Takes a stranger with its answer, and may plan to ask for the same frame under another task.
  void offer(const ExamplePtr& stranger);
  // That frame, or null.
  [[nodiscard]] ExamplePtr next() const { return planned_ ? planned_->second : nullptr; }
  // Takes the answer to it, and gives the pair if the answer has followed the task.
  std::optional<Witness> judge(const Answer& answer, const Likeness& likeness);

 private:
  static constexpr int kEagerProbes = 16;
  static constexpr int kStrangersPerProbe = 13;  // After those. It is prime, so inputs take turns.

  // An example that differs from the frame in that input, unless that needs no probe. Or null.
  [[nodiscard]] ExamplePtr unlike(const wire::Observation& frame, TaskInput input) const;
  // A frame whose value of that input should be tried on this one. Or null.
  [[nodiscard]] ExamplePtr source_for(const wire::Observation& frame, TaskInput input) const;

  TaskInputs inputs_;
  const Examples& examples_;
  const Traits& shown_;
  std::bitset<32> recent_;
  std::optional<Witness> planned_;
  ExamplePtr last_with_goal_;  // Of the strangers.
  std::size_t strangers_ = 0;
  int failures_ = 0;
};

}  // namespace leash::server
