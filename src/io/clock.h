// A node's two clocks.
#pragma once

#include <string>

#include "base/time.h"

namespace leash::io {

// Any thread may call it.
class Clock {
 public:
  virtual ~Clock() = default;

  // Never falls, and runs on while the machine is suspended. Only this time may decide anything.
  [[nodiscard]] virtual Instant now() const = 0;
  // For people to read. It may jump either way.
  [[nodiscard]] virtual WallTime wall() const = 0;
  // Returns once now() has reached `time`.
  virtual void sleep_until(Instant time) const = 0;
};

// CLOCK_BOOTTIME and CLOCK_REALTIME.
const Clock& system_clock();
// Two that are equal show that system_clock().now() ran on. Empty if the kernel does not tell.
std::string kernel_boot();

}  // namespace leash::io
