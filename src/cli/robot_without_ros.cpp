// Takes the place of robot.cpp where ROS is left out.
#include "cli/command.h"
#include "cli/robot.h"

namespace leash::cli {

host::RobotConfig read_bridged_robot(config::Table root) {
  root.refuse("ros", "this build has no ROS 2 bridge; build with -DLEASH_ROS=ON");
  return host::read_robot_config(root);
}

void add_robot(CLI::App& app) {
  add_command(app, "robot", "Not in this build, which has no ROS 2 bridge", "", [] {
    return Result<Exit>(
        fail("this build has no ROS 2 bridge; use the library, or build with -DLEASH_ROS=ON"));
  }).allow_extras();
}

}  // namespace leash::cli
