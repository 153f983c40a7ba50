// Counts the slots that turns need against those that the relay holds.
//
// Robots book in order of rank. Each fills its best tier, and what does not fit there goes on to
// its next best.
#pragma once

#include <vector>

#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

class Bookings {
 public:
  explicit Bookings(Pool& pool) : pool_(pool) {}

  // Starts anew, with these robots in turn. The relay can feed the `usable` share of its slots.
  void reset(std::vector<RobotLink*> robots, double usable);
  // Takes out and gives a robot that is far too many, if the pool has shrunk or slowed.
  RobotLink* evict();
  // Books a turn if it fits. Gives the tiers that are too full for it, or 0 if it does.
  std::uint64_t try_add(RobotLink& robot);
  // Spends the slots that are left on denser strides, and leaves each tier's booking set.
  void settle();
  // Books more of a tier while more of its slots idle than are lost by frames that wait.
  void correct(double elapsed_s);

  [[nodiscard]] const std::vector<RobotLink*>& robots() const { return robots_; }

 private:
  struct Count {
    RobotLink* left_out = nullptr;  // The first that lacks more than the allowed share of its need.
    double lacking = 0;             // In turns.
    double speed = 0;               // Of all.
  };

  Count count(double fill, double squeeze, double least_yield);

  Pool& pool_;
  std::vector<RobotLink*> robots_;  // Highest rank first.
  double usable_ = 1;
};

}  // namespace leash::relay
