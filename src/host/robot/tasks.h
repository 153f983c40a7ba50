// The task that a robot is on, those that wait behind it, and how the last ones ended.
#pragma once

#include <leash/task_status.h>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"
#include "units/units.h"

namespace leash::host {

using leash::TaskId;

struct Task {
  TaskId id{};  // Whoever hands out tasks numbers them, and never uses a number twice.
  std::string instruction;
  std::string goal_image;  // JPEG. May be empty.
  double priority = 0;     // The weight to ask for. 0: the robot's everyday one.
  std::string name;        // The caller's own id. May be empty.
  // Tasks::FleetOrders::begun, as its giver saw that. It is refused if another order has begun.
  std::optional<std::uint64_t> orders_seen;
};

// What a model said with a plan that the robot admitted.
struct Answer {
  TaskId task{};
  Instant captured;
  std::string model_version;
  std::map<std::string, double> values;
  bool done = false;  // It has ended the task.
  std::string task_name;
};

// Any thread may call it. Each task that it is given ends once, even one that it refuses.
class Tasks {
 public:
  static constexpr std::size_t kMaxQueued = 10'000;
  static constexpr std::size_t kEndsRemembered = 2 * kMaxQueued;
  // Half of what a frame may hold, since the two reach the server together.
  static constexpr std::size_t kMaxGoalBytes = 256 << 10;
  static constexpr std::size_t kMaxQueuedGoalBytes = 64 << 20;

  using List = std::deque<std::shared_ptr<const Task>>;  // The current one first.

  struct Head {
    std::shared_ptr<const Task> task;  // Null while the robot is parked.
    std::uint64_t cuts = 0;            // How often the plan that was driving had to end at once.
  };

  struct FleetOrders {
    std::uint64_t begun = 0;
    // Why the last one no longer has the robot. Absent while it has, even between its steps.
    std::optional<std::string> over = "no order has begun";
  };

  // `on_end` is called under the lock, so it must neither wait nor call back.
  explicit Tasks(std::function<void(const TaskStatus&)> on_end = {}) : on_end_(std::move(on_end)) {}

  // Drops all others. If the instruction is empty or refused, there is no task.
  Result<> replace(Task task);
  // A route that left out a waypoint would lead somewhere else. So once this or replace() has
  // refused a task, none is queued until the next replace().
  Result<> queue(Task task);
  // Before all others. The one that it interrupts is next.
  Result<> insert(Task task);
  // True if that is the current task. The next, if any, takes its place.
  bool finish(TaskId id, std::string reason = "the robot's software finished it");
  // As finish(). That end then awaits the log.
  bool finish_by_model(TaskId id);
  // The log has all such ends, or else has ended without them, and they then count as dropped.
  void settle_models_ends(bool logged);
  // True if that task was current or queued.
  bool cancel(TaskId id);
  // Of a task that has ended, it does nothing.
  Result<> set_priority(TaskId id, double priority);

  // A fleet manager's order has one task at a time, its step. The order is over once anyone calls
  // replace() or cancels that step, so that no step outlives a park. It is over at once if the
  // robot has a task already.
  void begin_order();
  // The same for an order that had finished, which stays over if anyone has called replace() since.
  void reopen_order();
  // The last step, if it is open, ends as done, and this takes its place.
  Result<> follow(Task step);
  // Wherever it is in the queue. These two are true if it was open.
  bool finish_step(std::string reason);
  // Cancels its step.
  bool end_order(const std::string& reason);

  // Drops all and returns them. Later ones are refused, and `on_end` is not told, or a listener
  // that answers each end with a new task would never stop.
  List close();

  [[nodiscard]] Head head() const;
  // For the tick thread, which takes no lock.
  [[nodiscard]] const std::atomic<std::uint64_t>& cuts() const { return cuts_; }
  [[nodiscard]] List open() const;
  [[nodiscard]] FleetOrders fleet_orders() const;
  [[nodiscard]] TaskStatus status(TaskId id) const;
  [[nodiscard]] bool awaits_log(TaskId id) const;
  [[nodiscard]] bool any_awaits_log() const;
  // As in Robot::find_task().
  [[nodiscard]] TaskId named(const std::string& name) const;

 private:
  [[nodiscard]] Result<> check_room(const Task& task) const;
  void give_robot_to_order();
  Result<> add(Task task, const Result<>& checked, bool first, std::string_view if_refused);
  void remove(const List::iterator& task, TaskState state, std::string reason);
  bool take_out(TaskId id, TaskState state, std::string reason);
  void drop_all(const std::string& reason);
  void end(TaskStatus status);

  const std::function<void(const TaskStatus&)> on_end_;
  mutable std::mutex mutex_;
  List open_;
  std::deque<TaskStatus> ended_;
  std::set<TaskId> unlogged_;
  std::atomic<std::uint64_t> cuts_ = 0;
  std::size_t goal_bytes_ = 0;
  FleetOrders orders_;
  std::optional<std::string> replaced_;  // How, since begin_order().
  TaskId step_{};
  bool route_broken_ = false;
  bool closed_ = false;
};

}  // namespace leash::host
