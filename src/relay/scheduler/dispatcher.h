// Matches frames with slots: an idle slot takes the highest bids, if together they beat its price.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/random.h"
#include "relay/counts.h"
#include "relay/robots/fleet.h"
#include "relay/scheduler/shares.h"
#include "relay/servers/pool.h"

namespace leash::relay {

class Dispatcher {
 public:
  // Is told of each robot whose frame has gone to a server, or has been shed.
  using OnSettled = std::function<void(Instant, RobotLink&)>;

  Dispatcher(Fleet& fleet, Pool& pool, Shares& shares, Counts& counts, OnSettled on_settled);

  // The robot's held frame is new.
  void on_frame(Instant now, RobotLink& robot);
  // The server had no slot for the job after all.
  void on_refused(Instant now, RobotLink& robot, const Job& job);
  void on_slots(Instant now, Tier& tier);
  // Drops the bids that have lapsed. Gives the slots that waiting now costs, in lost gain.
  double review(Instant now, Tier& tier);

 private:
  void offer(Instant now, RobotLink& robot);
  void give_trial(Instant now, RobotLink& robot);
  void probe(Instant now, RobotLink& robot);
  // Null if its frame no longer waits.
  RobotLink* bidder(const Tier::Bid& bid);
  // False if the bid has lapsed.
  bool renew(Instant now, const Tier& tier, Tier::Bid& bid);
  void call(Instant now, ServerLink& server, std::span<RobotLink* const> robots);
  std::uint64_t request(Instant now, ServerLink& server, RobotLink& robot, Job job);

  Fleet& fleet_;
  Pool& pool_;
  Shares& shares_;
  Counts& counts_;
  OnSettled on_settled_;
};

// When a robot with no hope of a bid should next send a frame all the same, so that a change for
// the better shows.
Instant next_trial(Instant now, const RobotLink& robot, const Pool& pool);

}  // namespace leash::relay
