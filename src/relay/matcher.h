// Which of a robot's frames are worth a slot, and which server should have each.
#pragma once

#include <optional>

#include "relay/idle_servers.h"
#include "relay/robot_link.h"
#include "relay/supply.h"

namespace leash::relay {

struct Match {
  enum class Use : std::uint8_t {
    kNone,
    kDue,      // The robot's leases would not join without it.
    kRenewal,  // It is early, so a failure can be made good before the lease ends.
  };

  Use use = Use::kNone;
  ServerLink* server = nullptr;
};

class Matcher {
 public:
  Matcher(const Supply& supply, IdleServers& idle) : supply_(supply), idle_(idle) {}

  // For the frame that the robot holds.
  [[nodiscard]] Match match(Instant now, const RobotLink& robot) const;
  // The first capture that the robot should send, if any.
  [[nodiscard]] std::optional<RobotInstant> send_from(const RobotLink& robot) const;

 private:
  [[nodiscard]] RobotInstant due_from(const Cadence& cadence, const Lease& lease) const;
  [[nodiscard]] ServerLink* best_server(Instant now, bool may_borrow) const;

  const Supply& supply_;
  IdleServers& idle_;
};

}  // namespace leash::relay
