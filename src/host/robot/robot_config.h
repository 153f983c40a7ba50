// A robot's config file.
#pragma once

#include <filesystem>

#include "config/document.h"
#include "host/common_config.h"
#include "host/robot/following_check.h"
#include "host/robot/robot_host.h"
#include "retention/keeper.h"

namespace leash::host {

struct RobotConfig {
  Membership membership;
  RobotOptions options;
  OdometryTolerance odometry;
  std::filesystem::path log_folder;
  retention::KeeperSettings keeper;
};

// Also reads the key.
RobotConfig read_robot_config(config::Table root);
// For a base that obeys each command's deadlines, so the file need not state a timeout.
RobotConfig read_deadline_robot_config(config::Table root);

// For an operator to check.
std::string describe(const RobotConfig& config);

}  // namespace leash::host
