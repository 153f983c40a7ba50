// The robots that are pinned to one model version, or to none, and the servers that work for them.
#pragma once

#include <optional>
#include <vector>

#include "base/random.h"
#include "relay/counts.h"
#include "relay/robot_link.h"
#include "relay/server_link.h"

namespace leash::relay {

class Pool {
 public:
  Pool(Counts& counts, Random& random) : counts_(counts), random_(random) {}

  void add(RobotLink& robot);
  void remove(RobotLink& robot);
  void add(Instant now, ServerLink& server);
  void remove(ServerLink& server);

  // The robot holds a new frame.
  void on_frame(Instant now, RobotLink& robot);
  // The server's slots have changed.
  void on_slots(Instant now, ServerLink& server);
  // Shares the slots out again. `usable` is the part of them that the relay has the time to feed.
  void pace(Instant now, double usable);

  // The first capture that the robot should send, if any.
  [[nodiscard]] std::optional<RobotInstant> send_from(const RobotLink& robot) const;
  // Slots for each unit of weight, if the pool had `extra` more. The lowest is the neediest.
  [[nodiscard]] double level(int extra) const;
  [[nodiscard]] int slots() const { return slots_; }
  [[nodiscard]] const std::vector<RobotLink*>& robots() const { return robots_; }

 private:
  void survey(Instant now);
  void dispatch(Instant now, RobotLink& robot, ServerLink& server);
  std::uint64_t request(Instant now, RobotLink& robot, ServerLink& server);

  Counts& counts_;
  Random& random_;
  std::vector<RobotLink*> robots_;
  std::vector<ServerLink*> servers_;
  std::vector<ServerLink*> idle_;  // Those with a free slot.
  int slots_ = 0;
  double weight_ = 0;
  Duration latency_ = 350ms;
  Duration service_ = 350ms;
};

}  // namespace leash::relay
