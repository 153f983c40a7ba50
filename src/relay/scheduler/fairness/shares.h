// Fairness. A robot's weight earns it a share of the slots, and so a rhythm of turns and gaps.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

struct Rhythm {
  double earned_s = 0;  // The turn that its share pays for, if its gaps keep the longest wait.
  double turn_s = 0;    // That, or the time that a metre takes if it is more.
  double gap_s = 0;     // In which its share pays for such a turn.
  // Before its first turn. Robots that begin together would otherwise all sit out a long gap.
  double first_gap_s = 0;
  double restart_s = 0;  // The most of its turn that it gives up on losing its speed.
};

class Shares {
 public:
  explicit Shares(Duration max_wait);

  // Divides the `usable` share of the lent slots among these robots.
  void divide(std::span<RobotLink* const> able, const Pool& pool, double usable);

  // The bits of the tiers whose pinned robots get less than their share even with all of them.
  [[nodiscard]] std::uint64_t kept() const { return kept_; }
  // The share of the time for which it has the slots to drive.
  [[nodiscard]] double duty_by_slots(const RobotLink& robot) const;
  [[nodiscard]] Rhythm rhythm(const RobotLink& robot) const;

 private:
  // For a metre within the longest wait, even if it never stood.
  [[nodiscard]] bool is_too_slow(const RobotLink& robot) const {
    return robot.prospect.metre_s > robot.timing.owed_m() * max_wait_s_;
  }

  double max_wait_s_;
  bool few_lack_air_ = false;
  double mean_weight_ = 1;
  std::uint64_t kept_ = 0;
  std::map<std::uint64_t, double> rates_;  // Slots for each unit of weight, by Prospect::peers.
};

// When the robot's next turn should begin.
Instant due_at(const RobotLink& robot, const Rhythm& rhythm);

}  // namespace leash::relay
