// The task that a robot is on, and those that its software has queued behind it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <string>

#include "base/result.h"
#include "guard/units.h"

namespace leash::host {

// Whoever hands out tasks numbers them, and never uses a number twice.
enum class TaskId : std::uint64_t {};

struct Task {
  TaskId id{};
  std::string instruction;
  std::string goal_image;  // JPEG. May be empty.
  double priority = 0;     // The weight to ask for. 0: the robot's everyday one.
};

// What a model said with a plan that the robot admitted.
struct Answer {
  TaskId task{};
  FrameNumber frame{};
  Instant captured;
  std::string model_version;
  std::map<std::string, double> values;
  bool done = false;  // It has ended the task.
};

// A route that left out a waypoint would lead somewhere else. So once a task has been refused, none
// is queued until the next replace().
class Tasks {
 public:
  static constexpr std::size_t kMaxQueued = 10'000;
  // Half of what a frame may hold, since the two reach the server together.
  static constexpr std::size_t kMaxGoalBytes = 256 << 10;
  static constexpr std::size_t kMaxQueuedGoalBytes = 64 << 20;

  // Drops all others. If the instruction is empty or refused, there is no task.
  Result<> replace(Task task);
  Result<> queue(Task task);
  // True if that is the current task. The next, if any, takes its place.
  bool finish(TaskId id);
  // Of a task that has finished, it does nothing.
  Result<> set_priority(TaskId id, double priority);

  // Null while the robot is parked.
  [[nodiscard]] const Task* current() const { return tasks_.empty() ? nullptr : &tasks_.front(); }
  [[nodiscard]] bool has_next() const { return tasks_.size() > 1; }

 private:
  [[nodiscard]] Result<> check(const Task& task) const;

  std::deque<Task> tasks_;
  std::size_t goal_bytes_ = 0;
  bool refused_ = false;
};

}  // namespace leash::host
