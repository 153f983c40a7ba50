// Sends frames to servers. There is no queue: a frame that is due waits a few milliseconds for a
// slot at most, and any other frame goes at once or never.
#pragma once

#include <optional>
#include <vector>

#include "base/random.h"
#include "relay/counts.h"
#include "relay/governor.h"
#include "relay/matcher.h"

namespace leash::relay {

class Dispatcher {
 public:
  Dispatcher(const Supply& supply, Governor& governor, Counts& counts, Random& random)
      : supply_(supply), governor_(governor), counts_(counts), random_(random) {}

  // The robot holds a new frame.
  void on_frame(Instant now, RobotLink& robot);
  // Another relay's request reached the slot first.
  void on_refused(Instant now, RobotLink& robot, std::uint64_t frame);
  // The server's slots have changed.
  void on_slots(Instant now, ServerLink& server);
  void forget(const RobotLink& robot) { std::erase(holding_, &robot); }

  [[nodiscard]] std::optional<RobotInstant> send_from(const RobotLink& robot) const {
    return matcher_.send_from(robot);
  }

 private:
  void dispatch(Instant now, RobotLink& robot, const Match& match);
  void probe(Instant now, RobotLink& robot);
  std::uint64_t request(Instant now, RobotLink& robot, ServerLink& server);

  const Supply& supply_;
  Governor& governor_;
  Counts& counts_;
  Random& random_;
  IdleServers idle_;
  Matcher matcher_{supply_, idle_};
  std::vector<RobotLink*> holding_;  // Those whose frame is due, the longest starved first.
};

}  // namespace leash::relay
