#include "relay/scheduler/freshness.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "relay/scheduler/frames.h"
#include "relay/scheduler/media/airtime.h"

namespace leash::relay {
namespace {

constexpr double kFreshEnoughS = 0.5;
// Of a tier's slots. They stay idle, so that no frame waits for a call that only freshens a plan.
constexpr double kKeptIdle = 0.25;
constexpr double kNearbyS = 0.003;
constexpr double kLossyRadio = 0.03;  // It may be losing packets for want of air.

struct Wish {
  RobotLink* robot = nullptr;
  Tier* tier = nullptr;
  double calls = 0;  // More, each second.
};

// Cuts all wishes for one thing by the same share, so that they fit.
template <typename Thing>
void fit(std::span<Wish> wishes, auto thing_of, auto cost_of, auto spare_of) {
  std::map<const Thing*, double> wanted;
  for (const Wish& wish : wishes) wanted[thing_of(wish)] += wish.calls * cost_of(wish);
  for (Wish& wish : wishes) {
    const double all = wanted[thing_of(wish)];
    if (all > 0) wish.calls *= std::clamp(spare_of(*thing_of(wish)) / all, 0.0, 1.0);
  }
}

}  // namespace

void freshen(std::span<RobotLink* const> robots, Pool& pool) {
  std::vector<Wish> wishes;
  for (RobotLink* robot : robots) {
    const RobotTiming& timing = robot->timing;
    if (timing.expiry_s() <= kFreshEnoughS || robot->channel.inbound_loss() > kLossyRadio) continue;
    Tier* tier = pool.tier(robot->turn->tier);
    // Only shared servers tell whether the way to them has a queue.
    if (tier->path_s() > kNearbyS && !tier->shared) continue;
    const double age_s = timing.uplink_s() + tier->call_s(tier->batch) + timing.delivery_s();
    const double period_s = std::max(kFreshEnoughS - age_s, 2 * timing.frame_period_s());
    const double calls = 1 / period_s - 1 / stride_s(*robot);
    if (calls > 0 && !tier->is_short) wishes.push_back({robot, tier, calls});
  }
  const auto slot_s = [](const Wish& wish) { return wish.tier->row_s(wish.tier->batch); };
  for (const std::size_t way : {0, 1}) {
    fit<Resource>(
        wishes, [&](const Wish& wish) { return crossings_of(*wish.robot)[way].resource; },
        [&](const Wish& wish) { return crossings_of(*wish.robot)[way].cost; },
        [](const Resource& resource) { return resource.at_leisure(); });
  }
  fit<Tier>(
      wishes, [](const Wish& wish) { return wish.tier; }, slot_s,
      [](const Tier& tier) {
        return std::min(tier.booking.room, (1 - kKeptIdle) * tier.lent() - tier.booking.booked);
      });
  for (const Wish& wish : wishes) {
    RobotLink& robot = *wish.robot;
    const double period_s = stride_s(robot);
    const double frames =
        (period_s - 1 / (1 / period_s + wish.calls)) / robot.timing.frame_period_s();
    robot.turn->sooner_s = std::floor(frames + 0.25) * robot.timing.frame_period_s();
    wish.tier->booking.room -= slot_s(wish) * (1 / stride_s(robot) - 1 / period_s);
  }
}

}  // namespace leash::relay
