// What the Python module, which holds the whole library, may do beyond its public interface.
#pragma once

#include "leash/robot.h"
#include "units/units.h"

namespace leash {

struct EmbeddedRobot {
  // Starts what wind_down() waits for.
  static void begin_stop(Robot& robot);
  // Brakes and ends the log. False if a listener's call then lasts longer than `patience`, which
  // the destructor would wait for.
  static bool wind_down(Robot& robot, Duration patience);
};

}  // namespace leash
