// The robots and servers that have links to a relay, and the pools that they are sorted into.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory_resource>
#include <string>
#include <unordered_map>

#include "base/random.h"
#include "relay/counts.h"
#include "relay/courtship.h"
#include "relay/pool.h"
#include "relay/robot_link.h"
#include "relay/server_link.h"

namespace leash::relay {

class Fleet {
 public:
  Fleet(wire::Network& network, Duration max_wait, Counts& counts, std::uint64_t seed);

  void add_robot(Instant now, LinkId link, const wire::Identity& peer);
  void add_server(Instant now, LinkId link, const wire::Identity& peer);
  void forget(Instant now, LinkId link);
  // Closes the links that have long been silent, and drops stale frames and empty pools.
  void sweep(Instant now);

  // Puts the robot in the pool that its last heartbeat calls for.
  void place(Instant now, RobotLink& robot);
  // Puts the server in the needier of the pools that it could serve, and says what that need is.
  wire::Need place(Instant now, ServerLink& server);

  // By the slots that suit the robot.
  [[nodiscard]] wire::Welcome welcome(const RobotLink& robot);
  [[nodiscard]] RobotLink* robot(LinkId link);
  [[nodiscard]] RobotLink* robot(const std::string& name) const;
  [[nodiscard]] ServerLink* server(LinkId link);
  [[nodiscard]] std::map<std::string, Pool>& pools() { return pools_; }
  [[nodiscard]] const std::map<std::string, Pool>& pools() const { return pools_; }
  [[nodiscard]] const std::pmr::unordered_map<LinkId, ServerLink>& servers() const {
    return servers_;
  }
  // The servers that lent this relay a slot at the last sweep.
  [[nodiscard]] int lenders() const { return lenders_; }
  // Some robot's share is below its need.
  [[nodiscard]] bool is_short() const;
  // Whether servers should hear of relays that are short, and that they may not be linked to.
  [[nodiscard]] bool may_refer() const;

 private:
  // What a robot's next link takes over. A new handshake must refill no allowance.
  struct Departed {
    Instant at;
    Allowance allowance;
    Wait wait;
  };

  void remember(Instant now, const RobotLink& robot);
  void count_suitors(Instant now);
  Pool& pool_for(const std::string& model_version);
  Pool& pool_for_unpinned();

  wire::Network& network_;
  Duration max_wait_;
  Counts& counts_;
  Random random_;
  // Pacing walks them all. From the common heap, each would lie between sessions on a page of its
  // own.
  std::pmr::unsynchronized_pool_resource side_by_side_;
  std::pmr::unordered_map<LinkId, RobotLink> robots_{&side_by_side_};
  std::unordered_map<std::string, RobotLink*> robots_by_name_;
  std::unordered_map<std::string, Departed> departed_;
  std::pmr::unordered_map<LinkId, ServerLink> servers_{&side_by_side_};
  std::map<std::string, Pool> pools_;  // By pinned version. The empty one is always there.
  std::map<std::string, int> slots_by_version_;
  Courtship courtship_;
  int lenders_ = 0;
};

}  // namespace leash::relay
