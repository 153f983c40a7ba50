// The way out: from a robot's held frame to a request on a server's link.
#pragma once

#include "relay/robots/robot_link.h"
#include "relay/servers/server_link.h"

namespace leash::relay {

// The robot's frames are far larger than the last that the server answered in time.
inline bool is_bulky(const RobotLink& robot, const ServerLink& server) {
  return robot.frame_bytes() > 4 * server.timely_bytes;
}

// Fills in the rest of the job, and gives the request's id.
std::uint64_t send_request(Instant now, ServerLink& server, RobotLink& robot, Job job);

}  // namespace leash::relay
