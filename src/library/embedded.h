// What the Python module, which holds the whole library, may do beyond its public interface.
#pragma once

#include <memory>

#include "host/robot/robot_config.h"
#include "leash/robot.h"

namespace leash {

struct EmbeddedRobot {
  // As Robot's constructors, from a config that has been read.
  static std::unique_ptr<Robot> start(const host::RobotConfig& config, MotorBase& base,
                                      const Robot::Notice& notice);
  // Brakes and ends the log. False if a listener's call then lasts longer than `patience`, which
  // the destructor would wait for.
  static bool wind_down(Robot& robot, Duration patience);
};

}  // namespace leash
