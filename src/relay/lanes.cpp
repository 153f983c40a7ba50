#include "relay/lanes.h"

#include <algorithm>

#include "base/time.h"

namespace leash::relay {
namespace {

double robots_served(const Supply::Tier& tier, Duration period) {
  return tier.slots * to_seconds(period) / to_seconds(tier.service);
}

}  // namespace

double slots_to_join(const Cadence& cadence, const Supply& supply) {
  double robots = 0;
  for (const Supply::Tier& tier : supply.tiers) {
    robots += robots_served(tier, cadence.joining_period(tier.latency));
  }
  // If most servers are too slow to join leases, robots still get every frame to them.
  const Duration period = std::max(cadence.frame_period, cadence.joining_period(supply.latency));
  const double typical = to_seconds(supply.service) / to_seconds(period);
  const double most = to_seconds(supply.service) / to_seconds(cadence.frame_period);
  return robots > 0 ? std::min(supply.slots / robots, most) : typical;
}

void Lanes::lay_out(const Cadence& typical, const Supply& supply) {
  lanes_.clear();
  for (const Supply::Tier& tier : supply.tiers) {
    const Duration period = typical.joining_period(tier.latency);
    if (period == 0s) break;
    if (lanes_.empty() || lanes_.back().period != period) lanes_.push_back({.period = period});
    Lane& lane = lanes_.back();
    lane.slots += tier.slots;
    lane.latency += (tier.latency - lane.latency) * tier.slots / lane.slots;
    lane.capacity += robots_served(tier, period);
  }
  // A lane too narrow for two robots would keep even one waiting. Its servers fill in for others.
  std::erase_if(lanes_, [](const Lane& lane) { return lane.capacity < 2; });
  if (lanes_.empty()) lanes_.push_back({.latency = supply.latency, .capacity = 1});
}

void Lanes::assign(std::span<RobotLink* const> robots) {
  if (lanes_.empty()) return;
  for (Lane& lane : lanes_) lane.robots.clear();
  const auto emptiest = [&] {
    return std::ranges::min_element(lanes_, {}, [](const Lane& l) { return l.load_with(0.5); });
  };
  std::vector<RobotLink*> entering;
  for (RobotLink* robot : robots) {
    if (!robot->pace.in_turn) {
      robot->pace.lane.reset();
    } else if (const auto was = robot->pace.lane) {
      const auto distance = [&](const Lane& lane) { return std::chrono::abs(lane.latency - *was); };
      std::ranges::min_element(lanes_, {}, distance)->robots.push_back(robot);
    } else {
      entering.push_back(robot);
    }
  }
  for (RobotLink* robot : entering) emptiest()->robots.push_back(robot);
  for (Lane& lane : lanes_) {
    while (!lane.robots.empty() && lane.load_with(-0.6) > emptiest()->load_with(0.6)) {
      emptiest()->robots.push_back(lane.robots.back());
      lane.robots.pop_back();
    }
  }
  for (const Lane& lane : lanes_) {
    for (RobotLink* robot : lane.robots) robot->pace.lane = lane.latency;
  }
}

}  // namespace leash::relay
