// Which frames get a server, and so which frames robots should send. docs/pacing.md explains it.
#pragma once

#include <cstdint>
#include <functional>

#include "base/random.h"
#include "relay/scheduler/dispatcher.h"
#include "relay/scheduler/shares.h"

namespace leash::relay {

class Scheduler {
 public:
  // Is told of each robot that should send other frames than it was last told to.
  using OnNews = std::function<void(Instant, RobotLink&)>;

  Scheduler(Fleet& fleet, Pool& pool, Mesh& mesh, Counts& counts, Duration max_wait,
            std::uint64_t seed, OnNews on_news);

  void on_attached(Instant now, RobotLink& robot) {
    shares_.on_attached(now, robot);
    robot.in_turn = robot.last().in_turn();
  }
  // An echo must follow.
  void on_heartbeat(Instant now, RobotLink& robot);
  void on_frame(Instant now, RobotLink& robot);
  // A job has ended, with a plan or without.
  void on_answer(Instant now, RobotLink& robot, const Job& job, bool refused);
  void on_offer(Instant now, ServerLink& server, const wire::Offer& offer);
  void steer(Instant now, double usable);
  void on_turn_elsewhere(const std::string& version, double slots) {
    for (Tier& t : pool_.tiers())
      if (std::abs(slots) > 0 && t.version == version)
        t.promised += std::clamp<double>(slots, -t.slots(), t.slots());
  }
  void begin_turn(Instant now, RobotLink& robot, Tier& tier);
  void sweep(Instant now);

  // What this relay can do for the robot.
  void describe(const RobotLink& robot, wire::Echo& echo) const;
  // How much it wants the server's slots.
  void describe(const ServerLink& server, wire::Need& need) const;

 private:
  void review(Instant now, RobotLink& robot);
  bool admit(Instant now, RobotLink& robot);
  double starting_bid(Instant now, const RobotLink& robot, const Tier& tier) const;
  Instant steered_ = kNever;
  void review2(Instant now, RobotLink& robot);
  void tell(Instant now, RobotLink& robot);
  [[nodiscard]] std::optional<double> first_worth_sending(Instant now,
                                                          const RobotLink& robot) const;

  Fleet& fleet_;
  Pool& pool_;
  Mesh& mesh_;
  Shares shares_;
  Dispatcher dispatcher_;
  Random random_;
  OnNews on_news_;
};

}  // namespace leash::relay
