// The run's clock, and each node's skewed view of it.
#pragma once

#include "io/clock.h"
#include "lab/scenario/scenario.h"
#include "lab/world/conditions.h"

namespace leash::lab {

// Counts from the start of the run. Every process on a machine reads the same.
struct RunClock {
  Instant origin;  // On the system's clock.

  [[nodiscard]] Duration now() const { return io::system_clock().now() - origin; }
  void sleep_until(Duration time) const { io::system_clock().sleep_until(origin + time); }
};

// With the node's offset, drift and clock_step faults.
class FaultyClock final : public io::Clock {
 public:
  FaultyClock(const Scenario& scenario, NodeIndex node, RunClock run)
      : scenario_(scenario), node_(node), skew_(scenario.nodes[node].clock), run_(run) {}

  [[nodiscard]] Instant now() const override { return skew_.read(run_.now()); }
  void sleep_until(Instant time) const override { run_.sleep_until(skew_.reaches(time)); }

  [[nodiscard]] WallTime wall() const override {
    const Duration time = run_.now();
    const Duration error = skew_.read(time) - SkewedClock().read(time);
    return io::system_clock().wall() + error + wall_step(scenario_, node_, time);
  }

 private:
  const Scenario& scenario_;
  NodeIndex node_;
  SkewedClock skew_;
  RunClock run_;
};

}  // namespace leash::lab
