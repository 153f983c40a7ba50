// The robots that are pinned to one model version, or to none, and the servers that work for them.
#pragma once

#include <vector>

#include "relay/dispatcher.h"
#include "relay/shares.h"
#include "relay/supply.h"
#include "relay/turns.h"

namespace leash::relay {

class Pool {
 public:
  Pool(Duration max_wait, Counts& counts, Random& random)
      : max_wait_(max_wait), dispatcher_(supply_, governor_, counts, random), turns_(max_wait) {}

  void add(Instant now, RobotLink& robot);
  void remove(RobotLink& robot);
  void add(Instant now, ServerLink& server);
  void remove(Instant now, ServerLink& server);

  // Shares the slots out again. `usable` is the part of them that the relay has the time to feed.
  void pace(Instant now, double usable);
  // Starts a robot that has just begun to want plans, if it need not wait for a turn.
  void admit(Instant now, RobotLink& robot) { turns_.admit(now, robot); }
  // The standby robots that would move here.
  void clear_suitors() { suitors_ = {}; }
  void add_suitor(const RobotLink& robot) { suitors_.add_suitor(robot.weight, need_of(robot)); }

  // Slots for each unit of weight, if the pool had `extra` more. The lowest is the neediest.
  [[nodiscard]] double level(int extra) const { return demand_.bid(supply_.slots + extra); }
  // The slots that it takes to keep the robot's leases joined.
  [[nodiscard]] double need_of(const RobotLink& robot) const;
  [[nodiscard]] double largest_need() const { return demand_.largest_need(); }
  [[nodiscard]] bool has_demand() const { return !demand_.empty(); }
  [[nodiscard]] bool is_short() const { return is_short_; }
  [[nodiscard]] int slots() const { return supply_.slots; }
  [[nodiscard]] Dispatcher& dispatcher() { return dispatcher_; }
  [[nodiscard]] const std::vector<RobotLink*>& robots() const { return robots_; }

 private:
  void share_out(Instant now, double usable);
  void set_share(RobotLink& robot) const;

  Duration max_wait_;
  std::vector<RobotLink*> robots_;
  std::vector<ServerLink*> servers_;
  Supply supply_;
  Demand demand_;
  Governor governor_;
  Dispatcher dispatcher_;
  Turns turns_;
  Demand suitors_;
  double level_ = 0;
  bool is_short_ = false;
  Instant next_share_out_ = Instant::min();
};

}  // namespace leash::relay
