// What became of a task. See docs/tasks.md.
#pragma once

#include <cstdint>
#include <string>

namespace leash {

// Rises with each task that a Robot is given. Each boot starts from a random number below 2^52, so
// an id from before a restart names no later task.
enum class TaskId : std::uint64_t {};

enum class TaskState {
  kUnknown,  // A restart lost it, or 20,000 others have ended since it did.
  kCurrent,
  kQueued,
  // Each task ends in exactly one of these.
  kDone,
  kDropped,  // By set_task(), or because the robot shut down.
  kCancelled,
  kRefused,
};

struct TaskStatus {
  TaskId id{};
  TaskState state = TaskState::kUnknown;
  std::string reason;  // For people. Empty while the task is current or queued.
  std::string name{};  // NOLINT(readability-redundant-member-init): as in Task.
};

// One that is current or queued.
struct OpenTask {
  TaskId id{};
  std::string instruction;
  double priority = 0;
  std::string name{};  // NOLINT(readability-redundant-member-init): as in Task.
};

}  // namespace leash
