#include "server/proof/task_probe.h"

#include <algorithm>
#include <utility>

namespace leash::server {
namespace {

Trait followed(TaskInput input) {
  return {Trait::kFollowed, std::to_string(static_cast<int>(input))};
}

bool has_goal(const wire::Observation& frame) { return frame.goal_digest() != 0; }

bool differ(const wire::Observation& one, const wire::Observation& other, TaskInput input) {
  if (input == TaskInput::kGoalMask) return has_goal(one) != has_goal(other);
  return input == TaskInput::kGoal ? one.goal_digest() != other.goal_digest()
                                   : one.instruction() != other.instruction();
}

wire::Observation with(wire::Observation frame, TaskInput input, const wire::Observation& source) {
  if (input != TaskInput::kInstruction) {
    frame.set_goal(source.goal());
    frame.set_goal_digest(source.goal_digest());
  } else {
    frame.set_instruction(source.instruction());
  }
  return frame;
}

ExamplePtr first_unlike(const wire::Observation& frame, const ExampleRows& rows, TaskInput input) {
  const auto found = std::ranges::find_if(
      rows, [&](const ExamplePtr& row) { return differ(frame, row->observation, input); });
  return found == rows.end() ? nullptr : *found;
}

}  // namespace

bool TaskProbe::may_join(const wire::Observation& frame, const ExampleRows& others) const {
  return std::ranges::all_of(inputs_, [&](TaskInput input) {
    return shown_.covers(followed(input)) || !first_unlike(frame, others, input);
  });
}

ExamplePtr TaskProbe::unlike(const wire::Observation& frame, TaskInput input) const {
  const Trait trait = followed(input);
  if (shown_.covers(trait) || examples_.were_given(trait)) return nullptr;
  return first_unlike(frame, examples_.all(), input);
}

bool TaskProbe::is_stranger(const wire::Observation& frame) const {
  return std::ranges::any_of(inputs_, [&](TaskInput one) { return unlike(frame, one) != nullptr; });
}

// No goal differs from a goal in both image and mask. So the images are proved first, on two goals.
ExamplePtr TaskProbe::source_for(const wire::Observation& frame, TaskInput input) const {
  ExamplePtr source = unlike(frame, input);
  if (!source || input == TaskInput::kInstruction) return source;
  if (input == TaskInput::kGoalMask) return unlike(frame, TaskInput::kGoal) ? nullptr : source;
  if (!has_goal(source->observation)) source = last_with_goal_;
  return has_goal(frame) && source && differ(frame, source->observation, input) ? source : nullptr;
}

void TaskProbe::offer(const ExamplePtr& stranger) {
  if (planned_ || (++strangers_ % kStrangersPerProbe != 0 && is_in_vain())) return;
  for (std::size_t nth = 0; nth < inputs_.size() && !planned_; ++nth) {
    const TaskInput input = inputs_[(strangers_ + nth) % inputs_.size()];
    if (const ExamplePtr source = source_for(stranger->observation, input)) {
      Example twin{with(stranger->observation, input, source->observation), {}};
      planned_ = {followed(input), stranger, std::make_shared<const Example>(std::move(twin))};
    }
  }
  if (has_goal(stranger->observation)) last_with_goal_ = stranger;
}

std::optional<Witness> TaskProbe::judge(const Answer& answer, const Likeness& likeness) {
  // Even after rounding and noise, the answer to either frame is then wrong for the other.
  constexpr double kLeastGap = Likeness::kWrongGap + 1;
  Witness pair = *std::exchange(planned_, std::nullopt);
  const Answer& own = pair.first->answer;
  if (answer.plan.empty() || (likeness.gap(answer, own) <= kLeastGap &&
                              likeness.differing(answer, own, kLeastGap).empty())) {
    failures_ = std::min(failures_ + 1, kEagerProbes);
    return std::nullopt;
  }
  failures_ = 0;
  pair.second = std::make_shared<const Example>(Example{pair.second->observation, answer});
  recent_.reset();
  return pair;
}

}  // namespace leash::server
