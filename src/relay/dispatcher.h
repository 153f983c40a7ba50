// Matches frames to free slots. There is no queue: a frame that is due waits a few milliseconds for
// a slot at most, and any other frame goes at once or never.
#pragma once

#include <optional>
#include <vector>

#include "base/random.h"
#include "relay/counts.h"
#include "relay/robot_link.h"
#include "relay/supply.h"

namespace leash::relay {

class Dispatcher {
 public:
  // How long due frames waited for slots, against how long their leases had to last.
  struct Delays {
    Duration waited{};
    Duration covered{};
    int requests = 0;
    int renewals_shed = 0;  // Frames that were asked for early, and found no slot to spare.
  };

  Dispatcher(const Supply& supply, Counts& counts, Random& random)
      : supply_(supply), counts_(counts), random_(random) {}

  void on_frame(Instant now, RobotLink& robot);
  // Another relay's request reached the slot first.
  void on_refused(Instant now, RobotLink& robot, std::uint64_t frame);
  void on_slots(Instant now, ServerLink& server);
  void forget(const RobotLink& robot) { std::erase(holding_, &robot); }
  void forget(const ServerLink& server) { std::erase(idle_, &server); }

  // The first capture that the robot should send, if any.
  [[nodiscard]] std::optional<RobotInstant> send_from(const RobotLink& robot) const;
  Delays take_delays() { return std::exchange(delays_, {}); }

 private:
  struct Match {
    ServerLink* server = nullptr;
    bool worth_holding = false;
    bool renews = false;
  };

  Match match(Instant now, const RobotLink& robot);
  [[nodiscard]] ServerLink* leftover(Instant now, const Cadence& cadence) const;
  Match match_in_lane(Instant now, const RobotLink& robot);
  Match match_with_surplus(Instant now, const RobotLink& robot, const Lease& lease, bool due);
  [[nodiscard]] Duration counted_on(const RobotLink& robot) const {
    return robot.pace.period ? supply_.latency : robot.pace.lane.value_or(supply_.latency);
  }
  void dispatch(Instant now, RobotLink& robot, ServerLink& server);
  void probe(Instant now, RobotLink& robot);
  std::uint64_t request(Instant now, RobotLink& robot, ServerLink& server);

  const Supply& supply_;
  Counts& counts_;
  Random& random_;
  std::vector<ServerLink*> idle_;    // Those with a free or spare slot, the longest idle first.
  std::vector<RobotLink*> holding_;  // Those whose frame is due, the most urgent first.
  Delays delays_;
};

}  // namespace leash::relay
