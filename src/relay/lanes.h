// Fast servers join a robot's leases from fewer frames, but only if the robot can count on getting
// one each time. So servers are sorted into lanes by the cadence that they allow, and each robot in
// turn keeps to one lane.
#pragma once

#include <span>
#include <vector>

#include "relay/cadence.h"
#include "relay/robot_link.h"
#include "relay/strides.h"
#include "relay/supply.h"

namespace leash::relay {

// The slots that it takes, on average over the lanes, to keep one robot's leases joined.
double slots_to_join(const Cadence& cadence, const Supply& supply, StrideBook& book);

struct LaneShape {
  LaneServers servers;
  Duration period{};  // Between one robot's requests, on average.
  double robots = 0;  // That it can keep going.
};

class Lanes {
 public:
  void lay_out(const Cadence& typical, const Supply& supply, StrideBook& book);
  // Spreads the robots that are in turn over the lanes, moving as few as it can.
  void assign(std::span<RobotLink* const> robots);

 private:
  struct Lane {
    LaneShape shape;
    std::vector<RobotLink*> robots;

    [[nodiscard]] double load_with(double more) const {
      return (static_cast<double>(robots.size()) + more) / shape.robots;
    }
  };

  std::vector<Lane> lanes_;
};

}  // namespace leash::relay
