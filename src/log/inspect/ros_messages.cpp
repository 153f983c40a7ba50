#include "log/inspect/ros_messages.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <utility>

namespace leash::log {
namespace {

// Each comes before those that it uses.
constexpr std::pair<std::string_view, std::string_view> kRosFields[] = {
    {"std_msgs/String", "string data\n"},
    {"std_msgs/Float32MultiArray", "std_msgs/MultiArrayLayout layout\nfloat32[] data\n"},
    {"std_msgs/MultiArrayLayout", "std_msgs/MultiArrayDimension[] dim\nuint32 data_offset\n"},
    {"std_msgs/MultiArrayDimension", "string label\nuint32 size\nuint32 stride\n"},
    {"sensor_msgs/CompressedImage", "std_msgs/Header header\nstring format\nuint8[] data\n"},
    {"tf2_msgs/TFMessage", "geometry_msgs/TransformStamped[] transforms\n"},
    {"geometry_msgs/TransformStamped",
     "std_msgs/Header header\nstring child_frame_id\ngeometry_msgs/Transform transform\n"},
    {"geometry_msgs/Transform",
     "geometry_msgs/Vector3 translation\ngeometry_msgs/Quaternion rotation\n"},
    {"geometry_msgs/TwistStamped", "std_msgs/Header header\ngeometry_msgs/Twist twist\n"},
    {"geometry_msgs/Twist", "geometry_msgs/Vector3 linear\ngeometry_msgs/Vector3 angular\n"},
    {"geometry_msgs/PoseStamped", "std_msgs/Header header\ngeometry_msgs/Pose pose\n"},
    {"geometry_msgs/Pose", "geometry_msgs/Point position\ngeometry_msgs/Quaternion orientation\n"},
    {"geometry_msgs/Vector3", "float64 x\nfloat64 y\nfloat64 z\n"},
    {"geometry_msgs/Point", "float64 x\nfloat64 y\nfloat64 z\n"},
    {"geometry_msgs/Quaternion", "float64 x\nfloat64 y\nfloat64 z\nfloat64 w\n"},
    {"std_msgs/Header", "builtin_interfaces/Time stamp\nstring frame_id\n"},
    {"builtin_interfaces/Time", "int32 sec\nuint32 nanosec\n"}};

// Each number lies at a multiple of its size, counted from the end of the preamble.
class Cdr {
 public:
  template <typename... Number>
  Cdr& numbers(Number... values) {
    static_assert(std::endian::native == std::endian::little);
    const auto add = [this](const auto value) {
      while ((bytes_.size() - kPreamble.size()) % sizeof value != 0) bytes_ += '\0';
      bytes_.append(reinterpret_cast<const char*>(&value), sizeof value);
    };
    (add(values), ...);
    return *this;
  }
  Cdr& count(std::size_t items) { return numbers(static_cast<std::uint32_t>(items)); }
  Cdr& octets(std::string_view data) {
    count(data.size()).bytes_ += data;
    return *this;
  }
  Cdr& text(std::string_view utf8) { return octets(std::string(utf8) + '\0'); }
  Cdr& header(RosHeader header) {
    const Duration since = std::max(header.stamp, WallTime{}).time_since_epoch();
    return numbers(static_cast<std::int32_t>(since / 1s),
                   static_cast<std::uint32_t>(since % 1s / 1ns))
        .text(header.frame_id);
  }
  Cdr& pose(PlanarPose pose) {
    const double half_yaw = pose[2] / 2.0;
    return numbers(double{pose[0]}, double{pose[1]}, 0.0, 0.0, 0.0, std::sin(half_yaw),
                   std::cos(half_yaw));
  }
  RosMessage as(std::string_view type) { return {type, std::move(bytes_)}; }

 private:
  static constexpr std::string_view kPreamble{"\0\1\0\0", 4};
  std::string bytes_{kPreamble};
};

}  // namespace

std::string ros_definition(std::string_view type) {
  const std::string own =
      fmt::format("{}{}", type.substr(0, type.find('/')), type.substr(type.rfind('/')));
  std::string text;
  for (const auto& [name, fields] : kRosFields) {
    const bool is_used = text.find(fmt::format("{} ", name)) != std::string::npos ||
                         text.find(fmt::format("{}[", name)) != std::string::npos;
    if (name == own) text = fields;
    if (is_used) text += fmt::format("{:=<80}\nMSG: {}\n{}", "", name, fields);
  }
  return text;
}

RosMessage ros_string(std::string_view utf8) { return Cdr().text(utf8).as("std_msgs/msg/String"); }

RosMessage ros_floats(std::span<const float> values) {
  Cdr cdr;
  cdr.count(0).count(0).count(values.size());  // No dimensions, and no offset.
  for (const float value : values) cdr.numbers(value);
  return cdr.as("std_msgs/msg/Float32MultiArray");
}

RosMessage ros_twist(RosHeader header, double linear_m_s, double angular_rad_s) {
  return Cdr()
      .header(header)
      .numbers(linear_m_s, 0.0, 0.0, 0.0, 0.0, angular_rad_s)
      .as("geometry_msgs/msg/TwistStamped");
}

RosMessage ros_pose(RosHeader header, PlanarPose pose) {
  return Cdr().header(header).pose(pose).as("geometry_msgs/msg/PoseStamped");
}

RosMessage ros_transform(RosHeader header, std::string_view child, PlanarPose pose) {
  return Cdr().count(1).header(header).text(child).pose(pose).as("tf2_msgs/msg/TFMessage");
}

RosMessage ros_jpeg(RosHeader header, std::string_view jpeg) {
  return Cdr().header(header).text("jpeg").octets(jpeg).as("sensor_msgs/msg/CompressedImage");
}

}  // namespace leash::log
