// What a relay does with robots' messages, and what it echoes to them.
#pragma once

#include "relay/peers/parts.h"
#include "relay/robots/watch.h"

namespace leash::relay {

class RobotHandler {
 public:
  explicit RobotHandler(Parts& parts) : parts_(parts) {}

  // False if it is no message of a robot.
  bool on_message(Instant now, RobotLink& robot, wire::Envelope& message);
  void echo(RobotLink& robot, bool unasked, bool alarm = false);
  void sweep(Instant now) { watch_.sweep(now, parts_.fleet); }
  // All at once, before the loss of its servers costs them their turns.
  void send_away_if_closed();

 private:
  bool on_heartbeat(Instant now, RobotLink& robot, wire::Heartbeat& beat);
  void on_doubt(Instant now, std::uint32_t primary);

  Parts& parts_;
  Watch watch_;
  Instant sample_asked_ = Instant::min();
  bool was_open_ = false;
};

}  // namespace leash::relay
