#include "relay/scheduler/overdrafts.h"

#include <algorithm>

#include "base/time.h"

namespace leash::relay {
namespace {

// The part of its slot time that is overdue, beyond that of the other robots. A model's tail, or a
// spell that all meet, is no robot's fault.
constexpr double kOwnFault = 0.4;
// Slots. No robot sits out for one call, however small its share, nor for long.
constexpr double kLeastOverdue = 0.25;
constexpr double kNoSlots = 1e-6;

}  // namespace

void find_overdrafts(Instant now, Duration elapsed, Fleet& fleet, const Pool& pool,
                     const Demand& demand) {
  const double part = to_seconds(elapsed) / to_seconds(Usage::kLasts);
  for (const ServerLink& server : pool.servers()) {
    for (const Job& job : server.jobs()) {
      RobotLink* robot = !job.lost && server.serving(now) ? fleet.find(job.robot) : nullptr;
      if (robot == nullptr) continue;
      Usage& own = robot->standing.usage;
      own.slots += part / job.rows;
      if (job.overdue) own.overdue += part / job.rows;
      if (job.overdue && !job.probe && own.hangs_again(job.sent)) own.again += part / job.rows;
    }
  }
  Usage all;
  for (RobotLink& robot : fleet.robots()) {
    Usage& own = robot.standing.usage;
    if (own.slots < kNoSlots) own = {};
    all.slots += own.slots *= 1 - part;
    all.overdue += own.overdue *= 1 - part;
    own.again *= 1 - part;
  }
  for (RobotLink& robot : fleet.robots()) {
    Usage& own = robot.standing.usage;
    const double usual = (all.overdue - own.overdue) / std::max(kNoSlots, all.slots - own.slots);
    own.overdrawn = own.again > std::max(kLeastOverdue, (usual + kOwnFault) * own.slots) &&
                    own.slots > demand.share_of(robot, pool);
  }
}

}  // namespace leash::relay
