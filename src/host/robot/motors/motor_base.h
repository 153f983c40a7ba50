// The hardware that the tick thread reaches directly.
#pragma once

#include <optional>

#include "guard/signals.h"
#include "log/record.pb.h"

namespace leash::host {

// Only the tick thread calls it, so no call may allocate, lock or wait.
class MotorBase {
 public:
  virtual ~MotorBase() = default;

  // Just before each tick decides, and again if it has had to wait.
  virtual guard::Senses sense() = 0;
  // Why the local stop was last on. This one call comes from the control thread.
  [[nodiscard]] virtual log::Hindrance::Reason stop_reason() const {
    return log::Hindrance::LOCAL_STOP;
  }
  // A second reason that the last sense() found, such as a keeper's behind a pressed stop.
  [[nodiscard]] virtual log::Hindrance::Reason other_reason() const { return log::Hindrance::NONE; }
  // At most once a tick, and once more before it if the base `takes_renewals`.
  virtual void send(const guard::Command& command) = 0;
  // In place of send(), on a tick for which the guard has no command.
  virtual void on_silent_tick() {}
  // For a base whose send() only hands the command to another thread: when the last one really
  // left, or a time past its deadline if it has not. Asked at the start of the next tick,
  // and before a renewal.
  virtual std::optional<Instant> left_at() { return std::nullopt; }
};

}  // namespace leash::host
