// Reads what Cyclone does not tell of an RTPS packet.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "ros/dds/origin.h"

namespace leash::ros {

// All or some of a publisher's message, or its heartbeat.
struct Part {
  PublisherId from{};
  std::uint64_t number = 0;
  std::int64_t written_ns = 0;  // Its stamp, as Cyclone will give it. 0 if it has none.
  // It is a true, an empty string or a speed limit, so it may stop, hold, park or slow the robot.
  bool restrains = false;
  bool is_heartbeat = false;  // It tells only the number of the publisher's last message, or 0.
};

std::vector<Part> parts_of(std::string_view packet);

}  // namespace leash::ros
