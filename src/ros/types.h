// Short names for the messages of messages.idl, and each one's description for DDS.
#pragma once

#include "ros/messages.h"

namespace leash::ros {

using Bool = std_msgs_msg_dds__Bool_;
using String = std_msgs_msg_dds__String_;
using CompressedImage = sensor_msgs_msg_dds__CompressedImage_;
using Odometry = nav_msgs_msg_dds__Odometry_;
using SpeedLimit = nav2_msgs_msg_dds__SpeedLimit_;
using TwistStamped = geometry_msgs_msg_dds__TwistStamped_;

template <typename Message>
inline constexpr const dds_topic_descriptor_t* kTypeOf = nullptr;
template <>
inline constexpr const auto* kTypeOf<Bool> = &std_msgs_msg_dds__Bool__desc;
template <>
inline constexpr const auto* kTypeOf<String> = &std_msgs_msg_dds__String__desc;
template <>
inline constexpr const auto* kTypeOf<CompressedImage> = &sensor_msgs_msg_dds__CompressedImage__desc;
template <>
inline constexpr const auto* kTypeOf<Odometry> = &nav_msgs_msg_dds__Odometry__desc;
template <>
inline constexpr const auto* kTypeOf<SpeedLimit> = &nav2_msgs_msg_dds__SpeedLimit__desc;
template <>
inline constexpr const auto* kTypeOf<TwistStamped> = &geometry_msgs_msg_dds__TwistStamped__desc;

}  // namespace leash::ros
