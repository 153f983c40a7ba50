#include "relay/lanes.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/time.h"

namespace leash::relay {
namespace {

using LaneLayout = boost::container::small_vector<LaneShape, 8>;

// In robots. A narrower lane would keep even one of them waiting for its slots.
constexpr double kNarrowest = 2;
constexpr double kNarrowestLast = 0.9;

LaneLayout by_period(const Cadence& cadence, const Supply& supply, StrideBook& book) {
  LaneLayout lanes;
  int slots = 0;
  for (const Supply::Tier& tier : supply.tiers) {
    const Duration period = cadence.joining_period(tier.latency);
    if (period == 0s) break;
    if (lanes.empty() || lanes.back().period != period) {
      lanes.push_back({.servers = {.fastest = tier.latency}, .period = period});
      slots = 0;
    }
    LaneShape& lane = lanes.back();
    slots += tier.slots;
    lane.servers.latency += (tier.latency - lane.servers.latency) * tier.slots / slots;
    lane.robots += tier.slots / to_seconds(tier.service);
  }
  // So far `robots` is the requests that a lane can take in a second.
  for (LaneShape& lane : lanes) {
    lane.period = book.period(cadence, lane.servers.latency);
    lane.robots *= to_seconds(lane.period);
  }
  return lanes;
}

// A narrow lane joins the next slower one, whose cadence its servers can also keep, unless it does
// better alone. Servers that end up in no lane serve as fillers.
LaneLayout lay_out_for(const Cadence& cadence, const Supply& supply, StrideBook& book) {
  LaneLayout lanes;
  for (LaneShape lane : by_period(cadence, supply, book)) {
    if (!lanes.empty() && lanes.back().robots < kNarrowest) {
      const LaneShape& faster = lanes.back();
      const double joined =
          lane.robots + faster.robots * to_seconds(lane.period) / to_seconds(faster.period);
      if (joined > faster.robots) {
        lane.robots = joined;
        lane.servers.fastest = faster.servers.fastest;
        lanes.pop_back();
      }
    }
    lanes.push_back(lane);
  }
  if (lanes.size() > 1 && lanes.back().robots < kNarrowestLast) lanes.pop_back();
  return lanes;
}

}  // namespace

double slots_to_join(const Cadence& cadence, const Supply& supply, StrideBook& book) {
  double robots = 0;
  for (const LaneShape& lane : lay_out_for(cadence, supply, book)) robots += lane.robots;
  // If most servers are too slow to join leases, robots still get every frame to them.
  const Duration period = std::max(cadence.frame_period, cadence.joining_period(supply.latency));
  const double typical = to_seconds(supply.service) / to_seconds(period);
  const double most = to_seconds(supply.service) / to_seconds(cadence.frame_period);
  return robots > 0 ? std::min(supply.slots / robots, most) : typical;
}

void Lanes::lay_out(const Cadence& typical, const Supply& supply, StrideBook& book) {
  lanes_.clear();
  for (const LaneShape& shape : lay_out_for(typical, supply, book)) lanes_.push_back({shape});
  if (lanes_.empty()) lanes_.push_back({{.servers = {0s, supply.latency}, .robots = 1}});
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
      const auto distance = [&](const Lane& lane) {
        return std::chrono::abs(lane.shape.servers.latency - was->latency);
      };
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
    for (RobotLink* robot : lane.robots) robot->pace.lane = lane.shape.servers;
  }
}

}  // namespace leash::relay
