#include "host/robot/tasks.h"

#include <utility>

#include "wire/network.h"

namespace leash::host {

Result<> Tasks::replace(Task task) {
  tasks_.clear();
  refused_ = false;
  return task.instruction.empty() ? Result<>() : queue(std::move(task));
}

Result<> Tasks::queue(Task task) {
  Result<> checked = check(task);
  refused_ = !checked;
  if (checked) tasks_.push_back(std::move(task));
  return checked;
}

bool Tasks::finish(TaskId id) {
  if (tasks_.empty() || tasks_.front().id != id) return false;
  tasks_.pop_front();
  return true;
}

Result<> Tasks::check(const Task& task) const {
  if (refused_) return fail("an earlier instruction was refused, and none has been set since");
  if (task.instruction.empty()) return fail("an empty instruction cannot be queued");
  if (task.instruction.size() > wire::kMaxInstructionBytes) {
    return fail("an instruction of {} bytes is over the limit of {}", task.instruction.size(),
                wire::kMaxInstructionBytes);
  }
  if (tasks_.size() > kMaxQueued) return fail("{} instructions are queued already", kMaxQueued);
  return {};
}

}  // namespace leash::host
