// Who drives when the pool is short. A scattered lease is spent on speeding up and braking, so a
// few robots get joined leases while the rest wait.
//
// Every turn starts from rest, which wastes server time, so turns change hands only as fast as the
// waiting robots' deadlines demand. Credit, in seconds of server time, decides whose turn ends, and
// so keeps shares to their weights.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "relay/robot_link.h"

namespace leash::relay {

class Turns {
 public:
  explicit Turns(Duration max_wait) : max_wait_(max_wait) {}

  // Starts and ends turns, so that the needs of those in turn add up to about `capacity` slots.
  void review(Instant now, std::span<RobotLink* const> robots, double capacity);

  // Starts a robot that has just begun to want plans, if it need not wait for a turn.
  void admit(Instant now, RobotLink& robot);
  static void begin(Instant now, RobotLink& robot);
  [[nodiscard]] bool anyone_waits() const { return anyone_waits_; }
  // Far too many robots were in turn a moment ago, as after a start or a failover.
  [[nodiscard]] bool swamped(Instant now) const { return now < swamped_until_; }

 private:
  using Ranked = std::pair<double, RobotLink*>;

  double sort_out(Instant now, std::span<RobotLink* const> robots);
  void settle_credit();
  void owe_turns(Instant now);
  void begin_turns(Instant now, double capacity);
  void shed_excess(Instant now, double capacity);
  [[nodiscard]] double slack_s(Instant now, const RobotLink& robot) const;
  [[nodiscard]] double owed_s(const RobotLink& robot) const;
  bool end_a_turn(Instant now, bool even_if_unfinished, double for_weight);

  Duration max_wait_;
  std::vector<RobotLink*> takers_;  // Those whose share is less than their need.
  std::vector<Ranked> waiting_;     // By the time left until each must start.
  Instant reviewed_ = kNever;
  Instant overfull_since_ = kNever;
  Instant swamped_until_ = Instant::min();
  double room_ = 0;      // The capacity that those in turn leave over.
  double heaviest_ = 0;  // Of the takers' weights.
  double best_duty_ = 0;
  double turns_owed_ = 0;
  bool anyone_waits_ = false;
};

}  // namespace leash::relay
