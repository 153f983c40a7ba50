// What a lab robot's own software does when its trip changes.
#pragma once

#include <cstdint>

#include "host/robot/tasks.h"
#include "lab/world/body.h"

namespace leash::lab {

// `robot` takes tasks as host::Control does, and was last told of trip `told`.
template <typename Robot>
void dispatch(Robot& robot, const RobotGroup& group, std::uint32_t told, const Body& body) {
  const host::Task task{host::TaskId{body.trip()}, body.instruction()};
  if (!group.chain || body.trip() == 0) return robot.set_task(task);
  robot.queue_task(task);
  robot.finish_task(host::TaskId{told});
}

}  // namespace leash::lab
