// Tasks and model pins, as JSON in std_msgs/String, so that a dispatcher needs no message package.
// docs/ros.md gives the formats.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "host/robot/deployed_robot.h"

namespace leash::ros {

// It belongs to the loop's thread.
class Dispatch {
 public:
  using Publish = std::function<void(const std::string& json)>;

  Dispatch(host::DeployedRobot& robot, Publish status, Publish answers, io::Warn warn);

  // A task with an empty id, unless it repeats the last thing that the robot was given.
  void on_instruction(std::string text);
  void on_task(std::string_view json);
  void on_model(std::string_view json);
  void on_answer(const host::Answer& answer, WallTime captured);
  void on_task_end(const TaskStatus& status);
  // Tells the ends that on_task_end() has not been given yet.
  void catch_up();

  // The current task and the queue.
  [[nodiscard]] std::string list() const;

 private:
  struct Known {
    TaskId in_robot{};
    TaskState state = TaskState::kQueued;  // Until it ends, even while it is current.
    std::string why;
  };
  using Add = TaskId (host::DeployedRobot::*)(host::Task);

  // Sets `id` as soon as it is known.
  Result<> obey(std::string_view json, std::string& id);
  Result<> create(const std::string& id, const nlohmann::json& message);
  Result<> change(const std::string& id, const Known& task, const nlohmann::json& message);
  Result<> add(host::Task task, Add how);
  void tell(const std::string& id, const Known& task);

  host::DeployedRobot& robot_;
  const std::string boot_;
  Publish status_;
  Publish answers_;
  io::Warn warn_;
  std::optional<std::string> last_id_;  // Of the route.
  std::optional<std::string> instruction_;
  // Every task that is open, and the last that have ended, for a dispatcher that asks again.
  std::map<std::string, Known> known_;
  std::map<TaskId, std::string> ids_;
  std::deque<TaskId> ended_;  // Oldest first.
};

}  // namespace leash::ros
