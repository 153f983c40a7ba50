// Short names for the messages of messages.idl, and each one's description for DDS.
#pragma once

#include "base/time.h"
#include "ros/dds/messages.h"

namespace leash::ros {

using Bool = std_msgs_msg_dds__Bool_;
using String = std_msgs_msg_dds__String_;
using CompressedImage = sensor_msgs_msg_dds__CompressedImage_;
using BatteryState = sensor_msgs_msg_dds__BatteryState_;
using RawImage = sensor_msgs_msg_dds__Image_;
using Odometry = nav_msgs_msg_dds__Odometry_;
using SpeedLimit = nav2_msgs_msg_dds__SpeedLimit_;
using TwistStamped = geometry_msgs_msg_dds__TwistStamped_;

inline WallTime stamp_of(const std_msgs_msg_dds__Header_& header) {
  return WallTime(std::chrono::seconds(header.stamp.sec) + Duration(header.stamp.nanosec / 1000));
}

struct MessageType {
  const dds_topic_descriptor_t* descriptor;
  // How ROS 2 identifies its definition (REP 2011). From Iron on, every node on Cyclone logs a
  // warning for each reader or writer that does not announce it.
  const char* sha256;
};
template <typename Message>
struct Type : MessageType {};

inline constexpr Type<CompressedImage> kCompressedImage{
    &sensor_msgs_msg_dds__CompressedImage__desc,
    "15640771531571185e2efc8a100baf923961a4d15d5569652e6cb6691e8e371a"};
inline constexpr Type<RawImage> kRawImage{
    &sensor_msgs_msg_dds__Image__desc,
    "d31d41a9a4c4bc8eae9be757b0beed306564f7526c88ea6a4588fb9582527d47"};
inline constexpr Type<Odometry> kOdometry{
    &nav_msgs_msg_dds__Odometry__desc,
    "3cc97dc7fb7502f8714462c526d369e35b603cfc34d946e3f2eda2766dfec6e0"};
inline constexpr Type<String> kString{
    &std_msgs_msg_dds__String__desc,
    "df668c740482bbd48fb39d76a70dfd4bd59db1288021743503259e948f6b1a18"};
inline constexpr Type<Bool> kBool{
    &std_msgs_msg_dds__Bool__desc,
    "feb91e995ff9ebd09c0cb3d2aed18b11077585839fb5db80193b62d74528f6c9"};
inline constexpr MessageType kTwist{
    &geometry_msgs_msg_dds__Twist__desc,
    "9c45bf16fe0983d80e3cfe750d6835843d265a9a6c46bd2e609fcddde6fb8d2a"};
inline constexpr MessageType kTwistStamped{
    &geometry_msgs_msg_dds__TwistStamped__desc,
    "5f0fcd4f81d5d06ad9b4c4c63e3ea51b82d6ae4d0558f1d475229b1121db6f64"};
inline constexpr Type<BatteryState> kBatteryState{
    &sensor_msgs_msg_dds__BatteryState__desc,
    "4bee5dfce981c98faa6828b868307a0a73f992ed0789f374ee96c8f840e69741"};
inline constexpr Type<SpeedLimit> kSpeedLimit{
    &nav2_msgs_msg_dds__SpeedLimit__desc,
    "83d8e4e842559f4d9a988b19d31b162216ec738536389f98438d1a166f91845a"};

}  // namespace leash::ros
