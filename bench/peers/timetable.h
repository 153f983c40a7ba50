// Which frames a peer's robot sends. Robots are spread evenly over each period, by their own
// clocks: the best that timers can do.
#pragma once

#include <cmath>
#include <numbers>

#include "base/time.h"
#include "peer.h"

namespace leash::peers {

class Timetable {
 public:
  Timetable(const Peer& peer, const lab::Scenario& scenario, lab::NodeIndex robot) : peer_(peer) {
    const lab::NodeRange group = scenario.robot_group(robot).nodes;
    turn_phase_ = static_cast<double>(robot - group.first) / group.size();
    // Robots whose turns overlap must not also send at the same instants.
    request_phase_ = peer.cycle_s > 0 ? robot * std::numbers::phi : turn_phase_;
  }

  // A new instruction does not wait for the period. The very first does, or robots that start
  // together would all send at once.
  bool sends(Instant captured, std::uint32_t instruction) {
    const double time_s = to_seconds(captured.time_since_epoch());
    if (peer_.cycle_s > 0) {
      const double cycles = time_s / peer_.cycle_s - turn_phase_;
      if (cycles - std::floor(cycles) >= peer_.turn_share) return false;
    }
    const double period = std::floor(time_s * peer_.rate_hz - request_phase_);
    const bool due = std::exchange(period_, period) != period;
    const std::uint32_t last = std::exchange(instruction_, instruction);
    return std::exchange(owed_, false) || (last != 0 && (due || last != instruction));
  }

  void on_error() { owed_ = peer_.resend; }

 private:
  const Peer& peer_;
  double turn_phase_;
  double request_phase_;
  double period_ = 0;
  std::uint32_t instruction_ = 0;
  bool owed_ = false;
};

}  // namespace leash::peers
