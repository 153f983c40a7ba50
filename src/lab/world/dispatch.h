// What a lab robot's own software does.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "host/robot/control.h"
#include "lab/world/body.h"
#include "lab/world/camera.h"

namespace leash::lab {

inline std::string view_name(int index) { return "view-" + std::to_string(index + 1); }

inline host::RobotOptions robot_options(const Scenario& scenario, NodeIndex node) {
  const RobotGroup& group = scenario.robot_group(node);
  host::RobotOptions options{.name = scenario.nodes[node].name,
                             .limits = group.limits,
                             .pin = {group.model_version, group.fallback_version},
                             .priority = group.priority};
  for (int view = 0; view < group.views; ++view) options.cameras.push_back(view_name(view));
  return options;
}

// When its trip changes. It was last told of trip `told`.
inline void dispatch(host::Control& robot, const RobotGroup& group, std::uint32_t told,
                     const Body& body) {
  if (body.trip() == 0 && group.until_done) return;
  host::Task task{host::TaskId{body.trip()}, body.instruction()};
  if (body.trip() != 0 && group.goal_bytes > 0) {
    task.goal_image = Picture(group.goal_bytes).take(FrameNumber{body.trip()}, {});
  }
  if (group.chain && body.trip() != 0 && told != 0) {
    std::ignore = robot.tasks().queue(std::move(task));
    robot.tasks().finish(host::TaskId{told});
  } else {
    std::ignore = robot.tasks().replace(std::move(task));
  }
  robot.follow_tasks();
}

inline bool gives_orders(const Fault& fault, NodeIndex node) {
  return (fault.kind == FaultKind::kPriority || fault.kind == FaultKind::kPin) &&
         fault.target.contains(node);
}

// The `priority` and `pin` faults that are in force at `time`. Of several, the file's last holds.
inline void heed_orders(host::Control& robot, const Scenario& scenario, NodeIndex node,
                        std::uint32_t trip, Duration time) {
  const auto mine = [&](const Fault& fault) { return gives_orders(fault, node); };
  if (std::ranges::none_of(scenario.faults, mine)) return;
  const RobotGroup& group = scenario.robot_group(node);
  robot::Pin pin{group.model_version, group.fallback_version};
  double priority = 0;
  for (const Fault& fault : scenario.faults) {
    if (!mine(fault) || fault.in_force(time) == 0) continue;
    if (fault.kind == FaultKind::kPin) pin = {fault.model_version, fault.fallback_version};
    if (fault.kind == FaultKind::kPriority) priority = fault.priority;
  }
  robot.set_pin(std::move(pin));
  if (robot.tasks().set_priority(host::TaskId{trip}, priority)) robot.follow_tasks();
}

// Gives it the images of one frame. `oldest` is when the other cameras fired.
inline FrameNumber show(host::Control& robot, const RobotGroup& group, Instant captured,
                        Instant oldest, const std::string& jpeg, const StateVector& state) {
  for (int view = 0; view < group.views; ++view) robot.add_view(view_name(view), oldest, jpeg);
  return robot.add_frame(captured, jpeg, state);
}

}  // namespace leash::lab
