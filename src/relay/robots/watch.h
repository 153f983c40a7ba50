// Lets the robots of a large fleet watch their relay for each other, so that each can send few
// heartbeats. Between them they ask it something every few milliseconds. When it dies, the first to
// miss an answer say so to their standby, which alarms all the rest.
//
// An alarm only makes a robot ask its relay at once. Each still decides for itself.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "relay/robots/fleet.h"

namespace leash::relay {

class Watch {
 public:
  // Counts the robots that share each standby, and as a standby, each primary.
  void sweep(Instant now, const Fleet& fleet);
  // As a primary: the silence that the robot may keep in its turn.
  [[nodiscard]] Duration beat_for(const RobotLink& robot) const;
  // As a standby: a robot of that primary has begun to doubt it. True if the rest must be alarmed.
  bool on_doubt(Instant now, std::uint32_t primary);

 private:
  struct Doubts {
    Instant last;
    double lately = 0;  // A count that fades quickly,
    double usual = 0;   // and what it is in the mean, which a lossy radio sets.
    Instant alarmed = Instant::min();
  };

  std::map<std::string, int, std::less<>> watchers_;  // By their standby.
  std::map<std::uint32_t, int> standing_by_;
  std::map<std::uint32_t, Doubts> doubts_;  // By Heartbeat.primary.
};

}  // namespace leash::relay
