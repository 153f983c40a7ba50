// The task that a robot is on, and those that its software has queued behind it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>

#include "base/result.h"

namespace leash::host {

// Whoever hands out tasks numbers them, and never uses a number twice.
enum class TaskId : std::uint64_t {};

struct Task {
  TaskId id{};
  std::string instruction;
};

// A route that left out a waypoint would lead somewhere else. So once a task has been refused, none
// is queued until the next replace().
class Tasks {
 public:
  static constexpr std::size_t kMaxQueued = 10'000;

  // Drops all others. If the instruction is empty or refused, there is no task.
  Result<> replace(Task task);
  Result<> queue(Task task);
  // True if that is the current task. The next, if any, takes its place.
  bool finish(TaskId id);

  // Null while the robot is parked.
  [[nodiscard]] const Task* current() const { return tasks_.empty() ? nullptr : &tasks_.front(); }

 private:
  [[nodiscard]] Result<> check(const Task& task) const;

  std::deque<Task> tasks_;
  bool refused_ = false;
};

}  // namespace leash::host
