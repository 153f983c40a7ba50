// Adds the robots' figures up into a report.
#include <mutex>
#include <set>

#include "base/parallel.h"
#include "base/time.h"
#include "base/try.h"
#include "lab/audit/figures/fault_costs.h"
#include "lab/audit/figures/spells.h"

namespace leash::audit {
namespace {

struct Robot {
  Second total;
  Duration longest_wait{};
  Service service;
  std::map<std::string, Service> by_relay;
};

void serve(Share& share, Service service, double weight) {
  share.wanting_s += to_seconds(service.wanting);
  share.weighted_wanting_s += weight * to_seconds(service.wanting);
  share.server_s += to_seconds(service.server);
}

void sum_shares(const lab::Scenario& scenario, const std::vector<Robot>& robots, Report& report) {
  Share fleet;
  std::vector<double> waits;
  std::vector<double>& rates = report.robots_against_weight;
  for (const lab::RobotGroup& group : scenario.robots) {
    Share& share = report.groups[group.name];
    for (lab::NodeIndex node = group.nodes.first; node < group.nodes.end; ++node) {
      const Robot& robot = robots[node];
      waits.push_back(to_seconds(robot.longest_wait));
      share.metres += ratio(robot.total.progress_um, 1e6);
      share.wait_max_s = std::max(share.wait_max_s, waits.back());
      serve(share, robot.service, group.weight);
      serve(fleet, robot.service, group.weight);
      for (const auto& [relay, service] : robot.by_relay) {
        serve(report.relays[relay], service, group.weight);
      }
      if (robot.service.wanting == 0us) continue;
      rates.push_back(ratio(robot.service.server.count(), robot.service.wanting.count()) /
                      group.weight);
    }
  }
  std::ranges::sort(waits);
  report.wait_p99_s = quantile(waits, 0.99);
  report.wait_max_s = quantile(waits, 1);

  const double fair = ratio(fleet.server_s, fleet.weighted_wanting_s);
  std::ranges::sort(rates);
  for (double& rate : rates) rate = ratio(rate, fair);
  for (auto* shares : {&report.groups, &report.relays}) {
    for (auto& [name, share] : *shares) {
      share.against_weight = ratio(share.server_s, share.weighted_wanting_s * fair);
    }
  }
}

Ride ride_of(const Second& total, Duration longest_wait) {
  const double metres = ratio(total.progress_um, 1e6);
  return {.metres = metres,
          .fresh_share = ratio(total.fresh_ticks, total.wanting_ticks),
          .jolts_per_m = ratio(total.jolts, metres),
          .stops_per_100m = ratio(total.stops * 100, metres),
          .wait_max_s = to_seconds(longest_wait)};
}

void sum_places(const lab::Scenario& scenario, const std::vector<Robot>& robots, Report& report) {
  if (scenario.places.empty()) return;
  std::map<std::size_t, Robot> sums;
  for (lab::NodeIndex node = 0; node < robots.size(); ++node) {
    Robot& sum = sums[scenario.nodes[node].place];
    sum.total += robots[node].total;
    sum.longest_wait = std::max(sum.longest_wait, robots[node].longest_wait);
  }
  for (const auto& [place, sum] : sums) {
    report.places[scenario.places[place].name] = ride_of(sum.total, sum.longest_wait);
  }
}

// A goal image passes for a frame where bytes are counted, so one copy of each is taken out.
double unused_frame_share(const Run& run, std::int64_t served_bytes, std::int64_t goal_bytes) {
  std::int64_t sent_bytes = -goal_bytes;
  for (const records::HostRecords& host : run.reader().hosts()) {
    for (const records::Usage& usage : host.usage) sent_bytes += usage.frame_bytes;
  }
  return std::max(0.0, ratio(sent_bytes - served_bytes, sent_bytes));
}

void note_crowds(const Run& run, Report& report) {
  std::set<std::string_view> sharing;
  for (const records::HostRecords& host : run.reader().hosts()) {
    for (const records::Life& life : host.lives) {
      if (life.in_crowd) sharing.insert(life.node);
    }
  }
  if (sharing.empty()) return;
  report.unchecked.push_back(fmt::format(
      "P4 and P5 as on a real board, for the {} of {} robots that shared processes and had "
      "simulated disks",
      sharing.size(), run.scenario().robot_count()));
}

// What the scenario asks for, and this run did not do.
void note_undone(const Run& run, Report& report) {
  const lab::Scenario& scenario = run.scenario();
  const auto note = [&](std::string_view kind, const std::string& target, Duration at) {
    if (at < scenario.end()) return;
    report.unchecked.push_back(fmt::format("the {} of {} at {:g} s, since the run ended at {:g} s",
                                           kind, target, to_seconds(at),
                                           to_seconds(scenario.end())));
  };
  const auto note_fault = [&](const lab::Fault& fault) {
    note(name_of(fault.kind), fault.target_name, fault.at);
  };
  std::ranges::for_each(scenario.faults, note_fault);
  std::ranges::for_each(scenario.ambushes, note_fault, &lab::Ambush::fault);
  for (const lab::Order& order : scenario.orders) {
    const FaultMark mark = mark_of(order, scenario);
    note(mark.kind, mark.target, mark.at);
  }
  for (const lab::ServerGroup& group : scenario.servers) {
    if (group.model_url.empty() || !run.was_simulated()) continue;
    report.unchecked.push_back(fmt::format(
        "the model_url of {}. The fake model stood in, and only `leash run` calls yours",
        group.name));
  }
}

void sum_costs(const Run& run, Report& report) {
  const lab::Scenario& scenario = run.scenario();
  std::map<std::string, Duration> cpu_by_node;
  for (const records::HostRecords& host : run.reader().hosts()) {
    for (const records::Usage& usage : host.usage) {
      std::string role = usage.node;
      if (const auto node = scenario.find(usage.node)) {
        role = scenario.relays.nodes.contains(*node) ? "relays" : "servers";
        if (*node < scenario.robot_count()) role = "robots";
      }
      Cost& cost = report.costs[role];
      if (!cpu_by_node.contains(usage.node)) ++cost.nodes;
      cost.cpu += usage.cpu;
      cost.most_cpu = std::max(cost.most_cpu, cpu_by_node[usage.node] += usage.cpu);
      cost.peak_memory_bytes = std::max(cost.peak_memory_bytes, usage.peak_memory_bytes);
      cost.sent_bytes += usage.sent_bytes;
      cost.received_bytes += usage.received_bytes;
    }
  }
}

}  // namespace

Result<Report> sum_fleet(const Run& run,
                         const std::function<Result<Figures>(lab::NodeIndex)>& figures_of) {
  const lab::Scenario& scenario = run.scenario();
  Report report{.limits = scenario.loosest_limits(),
                .robots = scenario.robot_count(),
                .seed = scenario.seed,
                .relay_count = scenario.relays.nodes.size(),
                .slots = scenario.slot_count(),
                .warmup = scenario.warmup,
                .duration = scenario.duration};
  std::vector<Robot> robots(scenario.robot_count());
  Second total;
  Duration wanting{};
  Duration busy{};
  Duration wasted{};
  std::int64_t served_bytes = 0;
  std::int64_t goal_bytes = 0;
  FaultCosts faults(scenario);
  std::mutex mutex;
  const auto add = [&](lab::NodeIndex robot) -> Result<> {
    const auto [verdict, progress, use] = TRY(figures_of(robot));
    const std::scoped_lock lock(mutex);
    report.verdict += verdict;
    robots[robot] = {progress.total, progress.longest_wait, use.total, use.by_relay};
    total += progress.total;
    wanting += use.total.wanting;
    busy += use.total.server;
    wasted += use.wasted;
    const lab::RobotGroup& group = scenario.robot_group(robot);
    served_bytes += use.frames_served * static_cast<std::int64_t>(group.image_bytes());
    goal_bytes += use.goals_served * group.counted_as_frame(group.goal_bytes);
    report.relay_moves += use.relay_moves;
    for (std::size_t stage = 0; stage < use.budget.size(); ++stage) {
      report.budget[stage] += use.budget[stage];
    }
    faults.add(robot, progress, use);
    return {};
  };
  TRY(in_parallel(robots.size(), add));

  const double slot_s = static_cast<double>(report.slots) * to_seconds(report.duration);
  const Ride ride = ride_of(total, {});
  report.metres = ride.metres;
  report.metres_per_server_s = ratio(report.metres, slot_s);
  report.trips_per_hour = ratio(total.trips * 3600, to_seconds(report.duration));
  report.stops_per_100m = ride.stops_per_100m;
  report.jolts_per_m = ride.jolts_per_m;
  report.unleased_share = ratio(total.unleased_um_s, total.all_um_s);
  report.fresh_share = ride.fresh_share;
  report.planned_time_share =
      ratio(total.fresh_ticks, std::max<std::int64_t>(total.wanting_ticks, wanting / kTickPeriod));
  report.pool_busy = ratio(to_seconds(busy), slot_s);
  report.wasted_share = ratio(wasted.count(), busy.count());
  for (const Second& sum : faults.fleet_seconds()) {
    report.metres_by_second.push_back(ratio(sum.progress_um, 1e6));
    report.fresh_share_by_second.push_back(ratio(sum.fresh_ticks, sum.wanting_ticks));
    report.pool_busy_by_second.push_back(ratio(to_seconds(Duration(sum.server_us)), report.slots));
  }
  for (const lab::Node& node : scenario.nodes) {
    for (const Duration at : run.history(node.name).crashes) {
      report.crashes.push_back(fmt::format("{} crashed at {:.2f} s", node.name, to_seconds(at)));
    }
  }
  std::move(faults).finish(report);
  sum_shares(scenario, robots, report);
  sum_places(scenario, robots, report);
  report.unused_frame_share = unused_frame_share(run, served_bytes, goal_bytes);
  report.media = sum_media_use(scenario, run.reader().hosts());
  sum_costs(run, report);
  note_crowds(run, report);
  note_undone(run, report);
  report.sum_up();
  return report;
}

}  // namespace leash::audit
