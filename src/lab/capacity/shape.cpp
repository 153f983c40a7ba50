// Which small fleet can stand in for a large one.
#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <set>

#include "base/time.h"
#include "lab/capacity/variant.h"
#include "relay/cluster/cells.h"

namespace leash::capacity {
namespace {

using Counts = std::vector<std::int64_t>;

// A small pool stands idle more than a large one: 20 slots drive 7% less each than 200, and 50 2%.
constexpr double kLeastSlots = 80;
constexpr double kLeastDrivers = 32;
// How far the number of robots that want to move may swing about its mean, as a share of it.
constexpr double kMostSwing = 0.1;
// The share of demand, of slots or of a fault's group that rounding to whole nodes may misplace.
constexpr double kMostMisplaced = 0.03;

// The share of its time for which a robot that is never kept waiting wants to move.
double duty_of(const lab::RobotGroup& group) {
  const double trip_s =
      (group.trip_m.low + group.trip_m.high) * 1e6 / group.limits.linear.max_per_s;
  return trip_s / (trip_s + group.dwell_s.low + group.dwell_s.high);
}

// Shares `total` out in proportion to the groups' sizes, by largest remainder.
Counts share_out(std::int64_t total, const auto& groups) {
  std::int64_t whole = 0;
  for (const auto& group : groups) whole += group.nodes.size();
  Counts counts;
  std::vector<std::pair<std::int64_t, std::size_t>> remainders;
  for (const auto& group : groups) {
    remainders.emplace_back(-(total * group.nodes.size() % whole), counts.size());
    counts.push_back(total * group.nodes.size() / whole);
  }
  std::ranges::sort(remainders);
  remainders.resize(total - std::reduce(counts.begin(), counts.end()));
  for (const auto& [remainder, group] : remainders) ++counts[group];
  return counts;
}

double misplaced(const Counts& whole, const Counts& sample, double scale, auto weight_of) {
  double off = 0;
  double all = 0;
  for (std::size_t group = 0; group < whole.size(); ++group) {
    const double exact = static_cast<double>(whole[group]) * scale;
    off += weight_of(group) * std::abs(static_cast<double>(sample[group]) - exact);
    all += weight_of(group) * exact;
  }
  return off / all;
}

// Some nodes of one group, numbered from 0 within it, once that group has been resized.
struct Part {
  std::string_view group;
  std::int64_t first = 0;
  std::int64_t end = 0;
  double misplaced = 0;
};

Part part_in(const lab::Scenario& fleet, const Shape& shape, lab::NodeRange nodes) {
  if (nodes.size() == 0) return {};
  const auto part = [&](std::string_view name, lab::NodeRange group, std::int64_t count) {
    const double scale = static_cast<double>(count) / group.size();
    const std::int64_t size = std::llround(nodes.size() * scale);
    const std::int64_t first =
        std::min<std::int64_t>(std::llround((nodes.first - group.first) * scale), count - size);
    const double off = std::abs(static_cast<double>(size) / scale - nodes.size()) / group.size();
    return Part{name, first, first + size, count == 0 ? 0 : off};
  };
  const wire::Role role = fleet.nodes[nodes.first].role;
  const std::size_t group = fleet.nodes[nodes.first].group;
  if (role == wire::Role::kRelay)
    return part("relays", fleet.relays.nodes, fleet.relays.nodes.size());
  if (role == wire::Role::kRobot) {
    return part(fleet.robots[group].name, fleet.robots[group].nodes, shape.robots[group]);
  }
  return part(fleet.servers[group].name, fleet.servers[group].nodes, shape.servers[group]);
}

double faults_misplaced(const lab::Scenario& fleet, const Shape& shape) {
  double worst = 0;
  for (const lab::Fault& fault : fleet.faults) {
    worst = std::max(worst, part_in(fleet, shape, fault.named).misplaced);
    if (fault.from.size() == fleet.nodes.size()) continue;
    worst = std::max(worst, part_in(fleet, shape, fault.from).misplaced);
  }
  for (const lab::Order& order : fleet.orders) {
    if (order.target.size() == fleet.robot_count()) continue;
    worst = std::max(worst, part_in(fleet, shape, order.target).misplaced);
  }
  return worst;
}

struct Call {
  int rows = 1;
  double seconds = 0;
};

// The largest that leaves half of the expiry to drive in, or else a single frame's.
Call usual_call(const lab::ServerGroup& group, Duration expiry) {
  const std::vector<double>& measured = group.latencies_ms;
  const double one_s = measured.empty() ? to_seconds(group.median)
                                        : std::reduce(measured.begin(), measured.end()) / 1e3 /
                                              static_cast<double>(measured.size());
  int rows = std::max(group.batch, group.dynamic_batch);
  while (rows > 1 && one_s * group.batch_factor(rows) > to_seconds(expiry) / 2) --rows;
  return {rows, one_s * group.batch_factor(rows)};
}

// How many plain slots one of these is worth to a sample. Batches and long leases both let one slot
// keep more robots going, and so leave less to chance.
std::int64_t worth_of_slot(const lab::ServerGroup& group, Duration expiry) {
  return std::max<std::int64_t>(1, usual_call(group, expiry).rows * expiry / 2s);
}

// About how many robots one of these servers can keep driving.
double robots_carried(const lab::ServerGroup& group, Duration expiry) {
  const auto [rows, seconds] = usual_call(group, expiry);
  return group.real_slots() * rows * std::max(to_seconds(expiry) / seconds - 1, 0.01);
}

double pods_of(const lab::ServerGroup& group, std::int64_t gpus) {
  return std::ceil(static_cast<double>(gpus) / group.pod);
}

// The most by which a group's pods differ in size from the whole fleet's. Pods that are half as
// large carry about 7% fewer robots for each GPU.
double pods_misplaced(const lab::Scenario& fleet, const Shape& whole, const Shape& sample) {
  constexpr double kMatters = 0.15;
  double worst = 0;
  for (std::size_t group = 0; group < fleet.servers.size(); ++group) {
    if (sample.servers[group] == 0) continue;
    const auto size = [&](std::int64_t gpus) {
      return static_cast<double>(gpus) / pods_of(fleet.servers[group], std::max(gpus, 1L));
    };
    worst = std::max(worst, std::abs(size(whole.servers[group]) / size(sample.servers[group]) - 1));
  }
  return kMatters * worst;
}

// Each version that robots are pinned to is a pool by itself, and so is the rest.
double pools_in(const lab::Scenario& fleet) {
  std::set<std::string_view> pins;
  for (const lab::RobotGroup& group : fleet.robots) pins.insert(group.model_version);
  return static_cast<double>(pins.size());
}

double least_scale(const lab::Scenario& fleet, const Shape& whole, bool ample, Duration expiry) {
  double drivers = 0;
  double variance = 0;
  for (const lab::RobotGroup& group : fleet.robots) {
    const double duty = duty_of(group);
    drivers += group.nodes.size() * duty;
    variance += group.nodes.size() * duty * (1 - duty);
  }
  if (ample) return kLeastDrivers / 2 / drivers;
  double slots = 0;
  for (std::size_t group = 0; group < whole.servers.size(); ++group) {
    const lab::ServerGroup& servers = fleet.servers[group];
    slots += static_cast<double>(whole.servers[group] * servers.real_slots() *
                                 worth_of_slot(servers, expiry));
  }
  // A smaller pod fills its batches less well.
  double of_a_pod = 0;
  for (std::size_t group = 0; group < whole.servers.size(); ++group) {
    if (fleet.servers[group].pod == 1 || whole.servers[group] == 0) continue;
    of_a_pod = std::max(of_a_pod, 1 / pods_of(fleet.servers[group], whole.servers[group]));
  }
  return std::max({of_a_pod, kLeastDrivers / drivers, variance / std::pow(kMostSwing * drivers, 2),
                   kLeastSlots * pools_in(fleet) / slots});
}

}  // namespace

Shape whole_shape(const lab::Scenario& fleet, std::int64_t servers) {
  return {share_out(fleet.robot_count(), fleet.robots), share_out(servers, fleet.servers)};
}

bool has_no_sample(const lab::Scenario& fleet) {
  const lab::NodeRange relays = fleet.relays.nodes;
  const auto is_part = [&](lab::NodeRange nodes) {
    return relays.contains(nodes.first) && nodes.size() < relays.size();
  };
  if (fleet.has_media()) return true;
  return fleet.robot_count() > relay::kCellRobots &&
         std::ranges::any_of(fleet.faults, [&](const lab::Fault& fault) {
           return is_part(fault.named) || is_part(fault.from) ||
                  fault.steering.value_or("100%") != "100%";
         });
}

Shape sample_shape(const lab::Scenario& fleet, std::int64_t servers, bool ample, Duration expiry) {
  if (has_no_sample(fleet)) return whole_shape(fleet, servers);
  const Shape whole = whole_shape(fleet, servers);
  const double robots = fleet.robot_count();
  const auto pool = static_cast<double>(servers);
  const double most = std::min(robots, std::max(kMostRobots, std::ceil(robots / pool)));
  const double least = std::min(most, std::ceil(least_scale(fleet, whole, ample, expiry) * robots));
  Shape best;
  double best_off = std::numeric_limits<double>::infinity();
  // A fleet of very many small groups never rounds well, and is not worth a much larger sample.
  const auto last = static_cast<std::int64_t>(std::min(most, 8 * least));
  for (auto count = static_cast<std::int64_t>(least); count <= last && best_off > kMostMisplaced;
       ++count) {
    const double scale = static_cast<double>(count) / robots;
    Shape shape{share_out(count, fleet.robots),
                share_out(std::max(1LL, std::llround(pool * scale)), fleet.servers), scale};
    const double off = std::max(
        {misplaced(whole.robots, shape.robots, scale,
                   [&](std::size_t group) { return duty_of(fleet.robots[group]); }),
         misplaced(whole.servers, shape.servers, scale,
                   [&](std::size_t group) { return fleet.servers[group].real_slots(); }),
         misplaced(whole.robots, shape.robots, scale,
                   [&](std::size_t group) {
                     return duty_of(fleet.robots[group]) * fleet.robots[group].weight;
                   }),
         misplaced(whole.servers, shape.servers, scale,
                   [&](std::size_t group) { return robots_carried(fleet.servers[group], expiry); }),
         faults_misplaced(fleet, shape), ample ? 0 : pods_misplaced(fleet, whole, shape)});
    if (off >= best_off) continue;
    best_off = off;
    best = std::move(shape);
  }
  return best;
}

std::string target_in(const lab::Scenario& fleet, const Shape& shape, lab::NodeRange nodes) {
  const Part part = part_in(fleet, shape, nodes);
  return part.first == part.end ? ""
                                : fmt::format("{}:{}-{}", part.group, part.first, part.end - 1);
}

}  // namespace leash::capacity
