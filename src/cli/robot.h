// What other commands need of the ROS bridge, which a build may leave out.
#pragma once

#include "config/document.h"
#include "host/robot/robot_config.h"

namespace leash::cli {

// Reads a robot's config that has a [ros] table.
host::RobotConfig read_bridged_robot(config::Table root);

}  // namespace leash::cli
