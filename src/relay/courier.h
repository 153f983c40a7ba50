// The way back: from a server's answer to a plan on a robot's link.
#pragma once

#include <functional>
#include <string>

#include "relay/counts.h"
#include "relay/fleet.h"

namespace leash::relay {

class Courier {
 public:
  using OnPlan = std::function<void(const wire::Plan&)>;

  Courier(Fleet& fleet, Counts& counts, OnPlan on_plan);

  // An answer to one of this relay's requests. Returns its robot, if that is still attached.
  RobotLink* on_answer(Instant now, ServerLink& from, const wire::Answer& answer);
  // A copy of an answer to another relay's request. Its `server` has been set from a link.
  void on_copy(Instant now, wire::Answer& copy);
  // Hands a robot that has just attached the copy that was kept for it, under its new epoch.
  void on_attached(Instant now, RobotLink& robot);
  // Cancels the work on the robot's frames before this one.
  void recall_before(RobotLink& robot, std::uint64_t frame);

 private:
  bool write_plan(const RobotLink& robot, const std::string& server, const wire::Answer& answer);
  void send_plan(Instant now, RobotLink& robot);
  void deliver_copy(Instant now, RobotLink& robot, const wire::Answer& copy);

  Fleet& fleet_;
  Counts& counts_;
  OnPlan on_plan_;
  wire::Envelope outbox_;
};

}  // namespace leash::relay
