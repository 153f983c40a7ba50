// Counts the slots that turns need against those that the relay holds.
//
// Robots book in order of rank. Each fills its best tier, and what does not fit there goes on to
// its next best.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// A turn starts even if this share of it does not fit.
inline constexpr double kSqueeze = 0.25;

class Bookings {
 public:
  explicit Bookings(Pool& pool) : pool_(pool) {}

  // Starts anew, with these robots in turn. The relay can feed the `usable` share of its slots.
  // The `kept` tiers are only for pinned robots.
  void reset(std::vector<RobotLink*> robots, double usable, std::uint64_t kept = 0);
  // Takes out and gives a robot that is far too many, if the pool has shrunk or slowed.
  RobotLink* evict();
  // Books a turn if it fits. Gives the bits of the tiers that are too full for it, or 0 if it does.
  std::uint64_t try_add(RobotLink& robot);
  // The slots of these tiers that whole turns like this robot's can never use, and that no far
  // smaller turn has yet.
  [[nodiscard]] double left_over_by(const RobotLink& robot, std::uint64_t tiers) const;
  // Spends the slots that are left on denser strides, and leaves each tier's booking set.
  void densify();
  // The count is only a forecast. So a tier's `fill` rises while more of its slots stand idle than
  // are wasted by frames that wait, and otherwise falls. A pod does that for itself.
  void correct(Instant now, Duration elapsed);

  [[nodiscard]] const std::vector<RobotLink*>& robots() const { return robots_; }

 private:
  struct Count {
    RobotLink* left_out = nullptr;  // The first that lacks more than `squeeze` of its need.
    double lacking = 0;             // In turns.
    double speed = 0;               // Of all.
  };

  Count count(double fill, double squeeze, std::uint64_t tiers = ~std::uint64_t{0});
  void densify(std::uint64_t peers);
  // The tiers that it must leave to pinned robots.
  [[nodiscard]] std::uint64_t barred(const RobotLink& robot) const;

  Pool& pool_;
  std::vector<RobotLink*> robots_;               // Highest rank first.
  std::map<std::uint64_t, double> best_yields_;  // Of the last search, by Prospect::peers.
  double usable_ = 1;
  std::uint64_t kept_ = 0;
};

}  // namespace leash::relay
