// The library's clock. The bases read it, also in programs that do not link the library.
#include "io/clock.h"
#include "leash/robot.h"

namespace leash {

RobotClock::time_point RobotClock::now() noexcept {
  return time_point(io::system_clock().now().time_since_epoch());
}

}  // namespace leash
