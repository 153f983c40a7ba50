// The config of a robot that is reached over ROS 2.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "bases/keeper_settings.h"
#include "config/document.h"
#include "host/robot/robot_config.h"
#include "ros/dds/reach.h"

namespace leash::ros {

// Topics have their full ROS names, such as "/picker7/odom".
struct Settings {
  std::uint32_t domain = 0;
  // kSubnet also finds nodes on other computers, and Cyclone's on their defaults: five of six kinds
  // of node that were tried, one of them found in no other way. It is off by default because robots
  // that share a network and a domain would drive each other's motors. Turn it on when a node is
  // not found, with a domain or namespace for each robot (journal/ros-bridge.md).
  Discovery discovery = Discovery::kLocalhost;
  bool raw_images = false;  // They are sensor_msgs/Image, but on topics that end in /compressed.
  std::string image;
  std::map<std::string, std::string> views;  // The other cameras' images, by camera.
  // Many drivers stamp an image when it reaches them, about a frame after its exposure.
  Duration image_stamp_lag = 30ms;
  std::string odometry;
  std::string instruction;
  std::string task;
  std::string task_status;
  std::string task_list;
  std::string answer;
  std::string model;
  std::string radio;
  std::string battery;
  std::string mark;
  std::string help;
  std::string speed_limit;
  std::vector<std::string> stops;
  std::string release;
  std::string hold;
  std::string state;
  std::string command;
  // TwistStamped, not Twist. Twist reaches bases that take nothing else, and gains nothing that
  // could be measured. It is off by default because it hides a command's age from the base. Turn it
  // on only for such a base (journal/ros-bridge.md).
  bool stamped = true;
  // Above zero: the base stops this long after a command's stamp, so stamps are set back to carry
  // deadlines. That drives many times as far on a slow board. It is off by default because a base
  // that ignores the stamp would then break P1 when the board freezes. Turn it on for
  // ros2_control (journal/deadline-in-the-stamp.md).
  Duration stamp_timeout{};
  std::string frame_id = "base_link";
  // Odometry up to these speeds counts as rest.
  double rest_m_s = 0.01;
  double rest_rad_s = 0.02;

  [[nodiscard]] bool is_raw(const std::string& topic) const {
    return raw_images && !topic.ends_with("/compressed");
  }
  // A controller of ros2_control listens on `~/cmd_vel`, unless that is remapped.
  [[nodiscard]] std::string controller() const { return command.substr(0, command.rfind('/')); }
  [[nodiscard]] Reach reach() const { return {domain, discovery, raw_images}; }
};

struct BridgeConfig {
  host::RobotConfig robot;
  Settings ros;
  // With one, no command goes to ROS, and the odometry topic, if there is one, gives only the pose.
  std::optional<bases::KeeperSettings> keeper;
};

// The robot's keys, and the [ros] table. Also reads ROS_DOMAIN_ID.
BridgeConfig read_config(config::Table root);
// The same, for a base whose timeout is yet to be measured.
BridgeConfig read_config_to_test(config::Table root);

// The shell command with which a person releases `what`.
std::string release_command(const Settings& settings, std::string_view what);
// For any restraint, from any computer.
std::string how_to_lift_by_name(const Settings& settings);

// For an operator to check, a line for each topic.
std::string describe(const Settings& settings,
                     const std::optional<bases::KeeperSettings>& keeper = {});

}  // namespace leash::ros
