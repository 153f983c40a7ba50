// A robot's config file.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/document.h"
#include "host/common_config.h"
#include "host/robot/motors/following_check.h"
#include "host/robot/motors/restraints.h"
#include "host/robot/robot_host.h"
#include "retention/custodian.h"
#include "vda5050/settings.h"

namespace leash::host {

struct RobotConfig {
  Membership membership;
  std::vector<std::string> interfaces;  // The preferred first. Empty: the routes choose one.
  RobotOptions options;
  OdometryTolerance odometry;
  std::filesystem::path log_folder;
  retention::CustodySettings custody;
  std::optional<vda5050::Settings> vda5050;
  // Its poses are on the map that its site shares, so an area's order binds it only inside the
  // area. It is off by default because odometry counts from wherever the robot started, and took
  // a restarted robot through a hold. Turn it on for a localised pose (journal/positions.md).
  bool pose_on_map = false;
  Restraints::HowTo how_to;
  std::string wifi = "auto";  // The interface whose access point is its radio cell, or "off".
  // With false the robot starts even if it is refused real-time priority, so it needs no privilege.
  // That is not the default because a busy computer then makes it miss ticks. It is the default
  // for pretend hardware (journal/bugs/known-9-no-priority.md).
  bool require_real_time = true;
};

// For a base that only knows a timeout. Also reads the key.
RobotConfig read_robot_config(config::Table root);
// For a base that obeys each command's deadlines, so the file need not state a timeout.
RobotConfig read_deadline_robot_config(config::Table root);

// For an operator to check.
// A sentence, if the robot keeps below `max_speed` or `max_turn_rate`.
std::optional<std::string> describe_top(const guard::Limits& limits);
std::string describe(const RobotConfig& config);

}  // namespace leash::host
