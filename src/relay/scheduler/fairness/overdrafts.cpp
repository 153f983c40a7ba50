#include "relay/scheduler/fairness/overdrafts.h"

#include <algorithm>

#include "base/time.h"

namespace leash::relay {
namespace {

// The part of its slot time that is overdue, beyond that of the other robots. A model's tail, or a
// spell that all meet, is no robot's fault.
constexpr double kOwnFault = 0.25;
// Slots. No robot sits out for one call, however small its share, nor for long.
constexpr double kLeastOverdue = 0.25;
constexpr double kMayHang = 1.25;  // Of a call's usual time.
constexpr double kNoSlots = 1e-6;

}  // namespace

void charge_slot_time(Instant now, Duration elapsed, Fleet& fleet, Pool& pool,
                      const Demand& demand) {
  pool.retries.earn(elapsed, pool.lent());
  for (Tier& tier : pool.tiers()) tier.retries = 0;
  for (const ServerLink& server : pool.servers()) {
    for (const Job& job : server.jobs()) {
      RobotLink* robot = !job.lost && server.serving(now) ? fleet.find(job.robot) : nullptr;
      if (robot == nullptr) continue;
      if (server.tier != nullptr && (job.probe || !robot->servable())) {
        pool.retries.count_running(*server.tier, job, elapsed);
      }
      Account& account = robot->standing.account;
      const double slots = 1.0 / job.rows;
      account.running.slots += slots;
      if (to_seconds(now - job.sent) > kMayHang * robot->prospect.call_s) account.held_up += slots;
      if (job.overdue) account.running.overdue += slots;
      if (job.overdue && !job.probe && account.hangs_again(job.sent))
        account.running.again += slots;
    }
  }
  Usage all;
  for (RobotLink& robot : fleet.robots()) {
    Account& account = robot.standing.account;
    account.charge(elapsed, std::exchange(account.running, {}));
    all.slots += account.usage().slots;
    all.overdue += account.usage().overdue;
  }
  for (RobotLink& robot : fleet.robots()) {
    Account& account = robot.standing.account;
    const Usage& own = account.usage();
    const double hung = std::exchange(account.held_up, 0);
    const double usual = (all.overdue - own.overdue) / std::max(kNoSlots, all.slots - own.slots);
    const double wanted = std::max(own.slots, hung > 0 ? hung + robot.prospect.need : 0);
    account.overdrawn = own.again > std::max(kLeastOverdue, (usual + kOwnFault) * own.slots) &&
                        wanted > demand.share_of(robot, pool);
  }
}

}  // namespace leash::relay
