// Divides something that robots' frames need among those robots.
#pragma once

#include <span>

#include "relay/robots/robot_link.h"

namespace leash::relay {

// Each second, of a robot that can be served.
inline double sparest_calls(const RobotLink& robot) {
  return 1 / robot.prospect.options.front().sparest().period_s;
}

struct Want {
  RobotLink* robot = nullptr;
  double cost = 0;  // Of a frame.
  double calls_each_s = 0;
  double weight = robot->weight();

  [[nodiscard]] double load() const { return cost * calls_each_s; }
  [[nodiscard]] double level() const { return load() / weight; }
};

// Divides the room by weight. What a robot does not want of its part goes to the others. Lowers
// each one's OnAir::duty, and returns what they want in all.
double ration(std::span<Want> wants, double room);

}  // namespace leash::relay
