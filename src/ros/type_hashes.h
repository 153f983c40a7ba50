// How ROS 2 identifies each message's definition (REP 2011). From Iron on, every node on Cyclone
// logs a warning for each reader or writer that does not announce it.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "ros/messages.h"

namespace leash::ros {

struct TypeHash {
  const dds_topic_descriptor_t* type;
  std::string_view sha256;
};

inline constexpr std::array kTypeHashes{
    TypeHash{&sensor_msgs_msg_dds__CompressedImage__desc,
             "15640771531571185e2efc8a100baf923961a4d15d5569652e6cb6691e8e371a"},
    TypeHash{&nav_msgs_msg_dds__Odometry__desc,
             "3cc97dc7fb7502f8714462c526d369e35b603cfc34d946e3f2eda2766dfec6e0"},
    TypeHash{&std_msgs_msg_dds__String__desc,
             "df668c740482bbd48fb39d76a70dfd4bd59db1288021743503259e948f6b1a18"},
    TypeHash{&std_msgs_msg_dds__Bool__desc,
             "feb91e995ff9ebd09c0cb3d2aed18b11077585839fb5db80193b62d74528f6c9"},
    TypeHash{&geometry_msgs_msg_dds__Twist__desc,
             "9c45bf16fe0983d80e3cfe750d6835843d265a9a6c46bd2e609fcddde6fb8d2a"},
    TypeHash{&geometry_msgs_msg_dds__TwistStamped__desc,
             "5f0fcd4f81d5d06ad9b4c4c63e3ea51b82d6ae4d0558f1d475229b1121db6f64"},
    TypeHash{&nav2_msgs_msg_dds__SpeedLimit__desc,
             "83d8e4e842559f4d9a988b19d31b162216ec738536389f98438d1a166f91845a"},
};

// A reader's or writer's user data. `type` is one of those above.
inline std::string type_hash_of(const dds_topic_descriptor_t& type) {
  return "typehash=RIHS01_" +
         std::string(std::ranges::find(kTypeHashes, &type, &TypeHash::type)->sha256) + ";";
}

}  // namespace leash::ros
