// The hardware that the tick thread reaches directly.
#pragma once

#include "guard/guard.h"

namespace leash::host {

// Only the tick thread calls it, so no call may allocate, lock or wait.
class MotorBase {
 public:
  virtual ~MotorBase() = default;

  // Once at the start of each tick.
  virtual guard::Senses sense() = 0;
  // At most once a tick.
  virtual void send(const guard::Command& command) = 0;
};

}  // namespace leash::host
