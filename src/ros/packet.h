// Reads what Cyclone does not tell of an RTPS packet, and writes the one that it cannot send.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "ros/origin.h"

namespace leash::ros {

struct Part {
  enum class Kind : std::uint8_t {
    kMessage,  // All or some of a publisher's message.
    kCount,    // A reliable publisher tells how many it has written.
    kEcho,     // A node has had the ping with that number.
    kOther,
  };

  Kind kind = Kind::kOther;
  PublisherId from{};  // A publisher, or else a node.
  PublisherId to{};    // A node, or zero.
  std::uint64_t number = 0;
  // It is a true, an empty string or a speed limit, so it may stop, hold, park or slow the robot.
  bool restrains = false;
};

std::vector<Part> parts_of(std::string_view packet);

// DDS has no ping. This tells a node that the first `number` entries of `from`'s list of publishers
// are gone, which it must acknowledge by number. So `from` must never have a publisher.
std::string ping(PublisherId from, PublisherId to, std::uint32_t number);

}  // namespace leash::ros
