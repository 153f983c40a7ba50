#include "host/robot/tasks.h"

#include <algorithm>
#include <utility>

#include "jpeg/frame_filter.h"
#include "wire/network.h"

namespace leash::host {
namespace {

Result<> check_priority(double priority) {
  if (priority >= 0) return {};
  return fail("a priority of {} is not 0 or more", priority);
}

}  // namespace

Result<> Tasks::replace(Task task) {
  tasks_.clear();
  goal_bytes_ = 0;
  refused_ = false;
  return task.instruction.empty() ? Result<>() : queue(std::move(task));
}

Result<> Tasks::queue(Task task) {
  const Result<> whole = jpeg::FrameFilter().clean(task.goal_image);
  Result<> checked =
      whole ? check(task) : fail("the goal image is refused: {}", whole.error().message);
  refused_ = !checked;
  if (refused_) return checked;
  goal_bytes_ += task.goal_image.size();
  tasks_.push_back(std::move(task));
  return {};
}

bool Tasks::finish(TaskId id) {
  if (tasks_.empty() || tasks_.front().id != id) return false;
  goal_bytes_ -= tasks_.front().goal_image.size();
  tasks_.pop_front();
  return true;
}

Result<> Tasks::set_priority(TaskId id, double priority) {
  return check_priority(priority).map([&] {
    const auto task = std::ranges::find(tasks_, id, &Task::id);
    if (task != tasks_.end()) task->priority = priority;
  });
}

Result<> Tasks::check(const Task& task) const {
  if (refused_) return fail("an earlier instruction was refused, and none has been set since");
  if (task.instruction.empty()) return fail("an empty instruction cannot be queued");
  if (task.instruction.size() > wire::kMaxInstructionBytes) {
    return fail("an instruction of {} bytes is over the limit of {}", task.instruction.size(),
                wire::kMaxInstructionBytes);
  }
  if (tasks_.size() > kMaxQueued) return fail("{} instructions are queued already", kMaxQueued);
  if (task.goal_image.size() > kMaxGoalBytes) {
    return fail("a goal image of {} bytes is over the limit of {}", task.goal_image.size(),
                kMaxGoalBytes);
  }
  if (goal_bytes_ + task.goal_image.size() > kMaxQueuedGoalBytes) {
    return fail("{} MiB of goal images are queued already", kMaxQueuedGoalBytes >> 20);
  }
  return check_priority(task.priority);
}

}  // namespace leash::host
