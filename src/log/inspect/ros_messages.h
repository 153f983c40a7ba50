// The few standard ROS 2 messages that an export holds, in CDR, and their definitions.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>

#include "base/time.h"

namespace leash::log {

struct RosMessage {
  std::string_view type;  // Such as "std_msgs/msg/String".
  std::string bytes;
};

// In the form "ros2msg": its own fields, and then those of each type that it uses.
std::string ros_definition(std::string_view type);

struct RosHeader {
  WallTime stamp;
  std::string_view frame_id;
};
using PlanarPose = std::array<float, 3>;  // x, y, yaw.

RosMessage ros_string(std::string_view utf8);
RosMessage ros_floats(std::span<const float> values);
RosMessage ros_twist(RosHeader header, double linear_m_s, double angular_rad_s);
RosMessage ros_pose(RosHeader header, PlanarPose pose);
RosMessage ros_transform(RosHeader header, std::string_view child, PlanarPose pose);
RosMessage ros_jpeg(RosHeader header, std::string_view jpeg);

}  // namespace leash::log
