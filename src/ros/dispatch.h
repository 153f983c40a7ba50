// Tasks and model pins, as JSON in std_msgs/String, so that a dispatcher needs no message package.
// docs/ros.md gives the formats.
#pragma once

#include <cstdint>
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

 private:
  struct Open {
    std::string id;
    host::TaskId in_robot;
  };

  Result<> obey(const std::string& id, const nlohmann::json& message);
  Result<> add(const std::string& id, host::Task task, bool queued);
  void finish();
  void tell(const std::string& id, std::string_view state);

  host::DeployedRobot& robot_;
  Publish status_;
  Publish answers_;
  io::Warn warn_;
  // A copy of the robot's own list, which tells at once what the robot would refuse.
  host::Tasks tasks_;
  std::deque<Open> open_;  // The current one first.
  std::optional<std::string> last_id_;
  std::optional<std::string> instruction_;
  std::map<std::string, std::string_view> states_;  // By id, for a dispatcher that asks again.
  std::deque<std::string> ids_;                     // Those in `states_`, oldest first.
};

}  // namespace leash::ros
