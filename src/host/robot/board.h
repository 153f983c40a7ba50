// All that differs between a real robot's computer and a simulated one, but for the network.
#pragma once

#include <optional>

#include "base/time.h"
#include "host/robot/motors/motor_loop.h"
#include "log/record.pb.h"

namespace leash::host {

// Its clocks, and the threads that run a MotorLoop and a LogLoop. Only the control thread calls it.
class Board {
 public:
  virtual ~Board() = default;

  [[nodiscard]] virtual Instant now() const = 0;
  [[nodiscard]] virtual WallTime wall_clock() const = 0;

  // Once. Starts a MotorLoop that suits a camera with that capture time, and returns its ticks.
  virtual guard::TickGrid start_ticks(const guard::Limits& limits, std::optional<Instant> a_capture,
                                      const MotorLoop::Cuts& cuts) = 0;
  // For the next tick. False if there is no room.
  virtual bool order(const guard::Order& order) = 0;
  // The oldest that waits, if any. A notable one is also announced by Control::on_doorbell().
  virtual bool take_report(guard::Report& report) = 0;

  // One batch at a time. Control::on_log_done() answers it.
  virtual void append(log::Batch batch) = 0;
};

}  // namespace leash::host
