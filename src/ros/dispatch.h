// Tasks and model pins, as JSON in std_msgs/String, so that a dispatcher needs no message package.
// docs/ros.md gives the formats.
#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "host/robot/deployed_robot.h"
#include "ros/orders.h"

namespace leash::ros {

// It belongs to the loop's thread.
class Dispatch {
 public:
  using Publish = std::function<void(const std::string& json)>;

  // A latched subscriber that comes late is given this many statuses.
  static constexpr int kStatusesKept = 256;

  // After `on_untold`, call tell_saved() until that is true.
  Dispatch(host::DeployedRobot& robot, Orders& orders, Publish status, Publish answers,
           std::function<void()> on_untold, io::Warn warn);

  // A task with an empty id, if it is an order.
  void on_instruction(const Origin& origin, const std::string& text);
  void on_task(const Origin& origin, std::string_view json);
  void on_model(const Origin& origin, const std::string& json);
  void on_radio(const std::string& json);
  void on_answer(const host::Answer& answer, WallTime captured);
  void on_task_end(const TaskStatus& status);
  // Tells the ends that on_task_end() has not been given yet.
  void catch_up();

  // Sends the statuses that waited for the disk. False if some still wait.
  bool tell_saved();

  // The current task and the queue.
  [[nodiscard]] std::string list() const;
  // The last status of each task that was lately told of, for a new writer to say again.
  [[nodiscard]] std::vector<std::string> recap() const;

 private:
  struct Known {
    TaskId in_robot{};
    TaskState state = TaskState::kQueued;  // Until it ends, even while it is current.
    std::string why;
    // Hashes of its first message: of what it is to do, and of the whole.
    std::uint64_t goal = 0;
    std::uint64_t message = 0;
    RouteStart route;
    bool parks = false;
  };
  using Add = TaskId (host::DeployedRobot::*)(host::Task);

  [[nodiscard]] bool may_replace_all(const std::string& id, const nlohmann::json& message) const;
  void look_at_fleet_orders();
  [[nodiscard]] std::optional<std::string> last_id() const;
  [[nodiscard]] std::optional<Known> find_fleets(const std::string& id) const;
  [[nodiscard]] bool is_fleets(const TaskStatus& task) const;
  Result<> obey(const std::string& id, const nlohmann::json& message);
  Result<> create(const std::string& id, const nlohmann::json& message);
  Result<> change(const std::string& id, const Known& task, const nlohmann::json& message);
  Result<> add(host::Task task, Add how);
  void tell(const std::string& id, const Known& task);
  void publish(const nlohmann::json& status);

  host::DeployedRobot& robot_;
  Orders& orders_;
  const std::string boot_;
  Publish status_;
  Publish answers_;
  std::function<void()> on_untold_;
  io::Warn warn_;
  std::optional<std::string> last_id_;  // Of the route.
  TaskId last_instruction_{};
  std::uint64_t orders_seen_ = 0;  // As in host::Task, when the last message came.
  // After a restart that knew of no end, a repeat would start the task again. So an end's status,
  // and those after it, wait for the disk.
  host::Restraints::Receipt last_end_ = 0;
  boost::circular_buffer_space_optimized<std::pair<host::Restraints::Receipt, std::string>> untold_{
      2 * host::Tasks::kEndsRemembered};
  boost::circular_buffer<std::string> told_{kStatusesKept};
  // Every task that is open, and the last that have ended, for a dispatcher that asks again.
  std::map<std::string, Known> known_;
  std::map<TaskId, std::string> ids_;
  std::deque<TaskId> ended_;  // Oldest first.
};

}  // namespace leash::ros
