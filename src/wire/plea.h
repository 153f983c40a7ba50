// Why a robot waits for a person, in the words that status and the desk share.
#pragma once

#include <string>

#include "wire/robot.pb.h"

namespace leash::wire {

// The note in it is the robot's own bytes.
inline std::string describe(const Plea& plea) {
  switch (plea.why()) {
    case Plea::STUCK:
      return "stuck: its model drives it, and its position does not move";
    case Plea::BLOCKED:
      return "blocked: its wheels jammed three times, so it has stopped pushing";
    case Plea::LEFT:
      return "left standing: " + plea.note() + " took it over, and that desk is silent";
    default:
      return "asks for help: " + plea.note();
  }
}

}  // namespace leash::wire
