// Makes a robot a vehicle of a VDA 5050 fleet manager. Its threads are its own, and share no lock
// with the tick thread.
#pragma once

#include <memory>
#include <span>

#include "host/console.h"
#include "vda5050/settings.h"

namespace leash::host {

class DeployedRobot;

// Any thread may call it, and no call waits for the broker or for a message to be read.
class FleetLink {
 public:
  // With no settings there is no fleet manager, so it only lifts a pause that one has left.
  FleetLink(const std::optional<vda5050::Settings>& settings, DeployedRobot& robot,
            const Voice& voice);
  ~FleetLink();

  void on_pose(Instant measured, std::span<const float> state);
  // As in Robot.
  void set_battery(double percent, bool charging);
  // The vehicle goes offline for good. Only this call waits, as Broker::close() does. Call it once.
  void close();

 private:
  class Running;
  std::unique_ptr<Running> running_;
};

}  // namespace leash::host
