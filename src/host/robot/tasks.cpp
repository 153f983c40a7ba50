#include "host/robot/tasks.h"

#include <algorithm>
#include <utility>

#include "jpeg/picture.h"
#include "wire/network.h"

namespace leash::host {
namespace {

Result<> check_priority(double priority) {
  if (priority >= 0) return {};
  return fail("a priority of {} is not 0 or more", priority);
}

// It reads the whole goal image, so it runs outside the lock.
Result<> check(Task& task) {
  if (const std::size_t bytes = task.name.size(); bytes > wire::kMaxNameBytes) {
    task.name.resize(wire::kMaxNameBytes);
    return fail("a task's name of {} bytes is over the limit of {}", bytes, wire::kMaxNameBytes);
  }
  if (task.instruction.empty()) return fail("an empty instruction cannot be queued");
  if (task.instruction.size() > wire::kMaxInstructionBytes) {
    return fail("an instruction of {} bytes is over the limit of {}", task.instruction.size(),
                wire::kMaxInstructionBytes);
  }
  if (!task.goal_image.empty()) {
    // A bad frame is soon replaced, but a bad goal would stay.
    const auto picture = jpeg::examine(task.goal_image, jpeg::Effort::kCount);
    if (!picture) return fail("the goal image is refused: {}", picture.error().message);
    if (!*picture && task.goal_image.size() <= Tasks::kMaxGoalBytes) {
      return fail("the goal image is refused: it is no JPEG");
    }
    if (*picture) task.goal_image = (*picture)->file();
  }
  if (task.goal_image.size() > Tasks::kMaxGoalBytes) {
    return fail("a goal image of {} bytes is over the limit of {}", task.goal_image.size(),
                Tasks::kMaxGoalBytes);
  }
  return check_priority(task.priority);
}

auto find(auto& tasks, TaskId id) { return std::ranges::find(tasks, id, &Task::id); }

}  // namespace

Result<> Tasks::replace(Task task) {
  const Result<> checked = check(task);
  const std::lock_guard lock(mutex_);
  drop_all("another task replaced it");
  ++cuts_;
  orders_.over = replaced_ = task.instruction.empty() ? "the robot's software parked the robot"
                                                      : "another task replaced it";
  route_broken_ = !checked && !task.instruction.empty();
  if (!task.instruction.empty()) return add(std::move(task), checked, true, "the robot parks");
  end({task.id, TaskState::kDone, "an empty instruction only parks the robot", task.name});
  return {};
}

Result<> Tasks::queue(Task task) {
  Result<> checked = check(task);
  const std::lock_guard lock(mutex_);
  if (route_broken_)
    checked = fail("an earlier instruction was refused, and none has been set since");
  Result<> added = add(std::move(task), checked, false, "the route ends before this one");
  route_broken_ = !added;
  return added;
}

Result<> Tasks::insert(Task task) {
  const Result<> checked = check(task);
  const std::lock_guard lock(mutex_);
  return add(std::move(task), checked, true, "the other tasks go on").map([this] { ++cuts_; });
}

void Tasks::begin_order() {
  const std::lock_guard lock(mutex_);
  replaced_.reset();
  give_robot_to_order();
}

void Tasks::reopen_order() {
  const std::lock_guard lock(mutex_);
  give_robot_to_order();
}

void Tasks::give_robot_to_order() {
  if (open_.empty() && !replaced_) {
    orders_ = {orders_.begun + 1, std::nullopt};
  } else {
    orders_.over = replaced_.value_or("the robot is on a task from its own software");
  }
}

Result<> Tasks::follow(Task step) {
  Result<> checked = check(step);
  const std::lock_guard lock(mutex_);
  if (orders_.over) checked = fail("{}", *orders_.over);
  return add(std::move(step), checked, false, "the route ends before this one").map([&] {
    const auto before = find(open_, std::exchange(step_, open_.back()->id));
    if (before == open_.end()) return;
    before->swap(open_.back());
    remove(open_.end() - 1, TaskState::kDone, "the route goes on");
  });
}

bool Tasks::finish_step(std::string reason) {
  const std::lock_guard lock(mutex_);
  return take_out(step_, TaskState::kDone, std::move(reason));
}

bool Tasks::end_order(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  orders_.over = reason;
  return take_out(step_, TaskState::kCancelled, reason);
}

bool Tasks::finish(TaskId id, std::string reason) {
  const std::lock_guard lock(mutex_);
  return !open_.empty() && open_.front()->id == id &&
         take_out(id, TaskState::kDone, std::move(reason));
}

bool Tasks::finish_by_model(TaskId id) {
  const std::lock_guard lock(mutex_);
  if (open_.empty() || open_.front()->id != id) return false;
  unlogged_.insert(id);
  return take_out(id, TaskState::kDone, "the model said that it was done");
}

void Tasks::settle_models_ends(bool logged) {
  const std::lock_guard lock(mutex_);
  const std::set<TaskId> ids = std::exchange(unlogged_, {});
  if (logged) return;
  for (TaskStatus& status : ended_) {
    if (!ids.contains(status.id)) continue;
    status.state = TaskState::kDropped;
    status.reason += ", but the robot shut down before its log had that";
  }
}

bool Tasks::cancel(TaskId id) {
  const std::string reason = "the robot's software cancelled it";
  const std::lock_guard lock(mutex_);
  if (!take_out(id, TaskState::kCancelled, reason)) return false;
  if (id == step_) orders_.over = reason;
  return true;
}

Result<> Tasks::set_priority(TaskId id, double priority) {
  const std::lock_guard lock(mutex_);
  return check_priority(priority).map([&] {
    const auto task = find(open_, id);
    if (task == open_.end() || (*task)->priority == priority) return;
    const auto changed = std::make_shared<Task>(**task);
    changed->priority = priority;
    *task = changed;
  });
}

Tasks::List Tasks::close() {
  const std::lock_guard lock(mutex_);
  List unfinished = open_;
  drop_all("the robot shut down");
  closed_ = true;
  return unfinished;
}

Tasks::Head Tasks::head() const {
  const std::lock_guard lock(mutex_);
  return {open_.empty() ? nullptr : open_.front(), cuts_};
}

Tasks::List Tasks::open() const {
  const std::lock_guard lock(mutex_);
  return open_;
}

Tasks::FleetOrders Tasks::fleet_orders() const {
  const std::lock_guard lock(mutex_);
  return orders_;
}

TaskStatus Tasks::status(TaskId id) const {
  const std::lock_guard lock(mutex_);
  if (const auto task = find(open_, id); task != open_.end()) {
    return {
        id, task == open_.begin() ? TaskState::kCurrent : TaskState::kQueued, {}, (*task)->name};
  }
  const auto ended = std::ranges::find(ended_, id, &TaskStatus::id);
  if (ended != ended_.end()) return *ended;
  return {id, TaskState::kUnknown, "a restart lost it, or it ended too long ago"};
}

bool Tasks::awaits_log(TaskId id) const {
  const std::lock_guard lock(mutex_);
  return unlogged_.contains(id);
}

bool Tasks::any_awaits_log() const {
  const std::lock_guard lock(mutex_);
  return !unlogged_.empty();
}

TaskId Tasks::named(const std::string& name) const {
  if (name.empty()) return {};
  const std::lock_guard lock(mutex_);
  const auto open = std::ranges::find(open_, name, &Task::name);
  if (open != open_.end()) return (*open)->id;
  const auto ended = std::ranges::find(ended_.rbegin(), ended_.rend(), name, &TaskStatus::name);
  return ended == ended_.rend() ? TaskId{} : ended->id;
}

Result<> Tasks::check_room(const Task& task) const {
  if (closed_) return fail("the robot has shut down");
  if (task.orders_seen && task.orders_seen != orders_.begun) {
    return fail("the fleet manager has given a later order");
  }
  if (open_.size() > kMaxQueued) return fail("{} instructions are queued already", kMaxQueued);
  if (goal_bytes_ + task.goal_image.size() <= kMaxQueuedGoalBytes) return {};
  return fail("{} MiB of goal images are queued already", kMaxQueuedGoalBytes >> 20);
}

Result<> Tasks::add(Task task, const Result<>& checked, bool first, std::string_view if_refused) {
  Result<> taken = checked.and_then([&] { return check_room(task); });
  if (taken) {
    goal_bytes_ += task.goal_image.size();
    open_.insert(first ? open_.begin() : open_.end(), std::make_shared<Task>(std::move(task)));
  } else {
    end({task.id, TaskState::kRefused, fmt::format("{}, so {}", taken.error().message, if_refused),
         task.name});
  }
  return taken;
}

void Tasks::remove(const List::iterator& task, TaskState state, std::string reason) {
  goal_bytes_ -= (*task)->goal_image.size();
  end({(*task)->id, state, std::move(reason), (*task)->name});
  open_.erase(task);
}

bool Tasks::take_out(TaskId id, TaskState state, std::string reason) {
  const auto task = find(open_, id);
  if (task == open_.end()) return false;
  // The plan of a task that is done drives on into the next, but not into one that comes later.
  if (task == open_.begin() && (state != TaskState::kDone || open_.size() == 1)) ++cuts_;
  remove(task, state, std::move(reason));
  return true;
}

void Tasks::drop_all(const std::string& reason) {
  while (!open_.empty()) remove(open_.begin(), TaskState::kDropped, reason);
}

void Tasks::end(TaskStatus status) {
  if (on_end_ && !closed_) on_end_(status);
  if (ended_.size() == kEndsRemembered) ended_.pop_front();
  ended_.push_back(std::move(status));
}

}  // namespace leash::host
