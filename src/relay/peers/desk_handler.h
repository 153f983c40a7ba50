// What a relay passes between a person's desk and a robot. The robot alone decides who drives it.
#pragma once

#include <string>

#include "relay/peers/parts.h"

namespace leash::relay {

// An operator's link.
struct Seat {
  wire::Channel channel;
  std::string name;  // In its key.
  Instant heard;
  std::string site;  // As in wire::Identity.
  wire::Courier courier{wire::Courier::kAnyBurst};
  std::string watched;  // The robot that its last Gaze was passed on to,
  Instant watched_at;   // and when.

  [[nodiscard]] bool watches(Instant now) const {
    return !watched.empty() && watched_at >= now - 1s;
  }
};

// False if it is no message of a desk.
bool on_desks_message(Instant now, Parts& parts, Seat& seat, wire::Envelope& message);
// Passes a Sight on, if it is for that desk. False if it is not.
bool show_sight(Instant now, Seat& seat, const RobotLink& from, wire::Envelope& message);

}  // namespace leash::relay
