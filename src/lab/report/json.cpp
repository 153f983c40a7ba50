#include "lab/report/conclude.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/time.h"

namespace leash::report {
namespace {

using audit::to_ms;
using Json = nlohmann::ordered_json;

Json in_ms(const audit::Distribution& times) {
  return {{"count", times.count()},
          {"mean", to_ms(times.mean())},
          {"p50", to_ms(times.quantile(0.5))},
          {"p99", to_ms(times.quantile(0.99))},
          {"p999", to_ms(times.quantile(0.999))},
          {"max", to_ms(times.max())}};
}

Json of(const audit::FaultMark& fault) {
  return {{"kind", fault.kind},
          {"target", fault.target},
          {"at_s", to_seconds(fault.at)},
          {"until_s", to_seconds(fault.until)}};
}

Json of(const audit::Share& share) {
  return {{"wanting_s", share.wanting_s},
          {"server_s", share.server_s},
          {"against_weight", share.against_weight}};
}

Json or_null(std::optional<double> value) { return value ? Json(*value) : Json(); }

Json rounded(std::vector<double> series) {
  for (double& value : series) value = std::round(value * 1e4) / 1e4;
  return series;
}

void add_figures(const audit::Report& report, Json& json) {
  json["metres"] = report.metres;
  json["metres_per_server_s"] = report.metres_per_server_s;
  json["trips_per_hour"] = report.trips_per_hour;
  json["stops_per_100m"] = report.stops_per_100m;
  json["jolts_per_m"] = report.jolts_per_m;
  json["unleased_share"] = report.unleased_share;
  json["fresh_share"] = report.fresh_share;
  json["planned_time_share"] = report.planned_time_share;
  json["wait_p99_s"] = report.wait_p99_s;
  json["wait_max_s"] = report.wait_max_s;
  json["pool_busy"] = report.pool_busy;
  json["wasted_share"] = report.wasted_share;
  json["groups"] = Json::object();
  for (const auto& [name, share] : report.groups) {
    json["groups"][name] = {{"metres", share.metres}, {"wait_max_s", share.wait_max_s}};
    json["groups"][name].update(of(share));
  }
}

Json of(const audit::LineFigures& line) {
  return {{"mbit_s", line.mbit_s}, {"dropped_share", line.dropped_share}};
}

void add_media(const audit::Report& report, Json& json) {
  json["unused_frame_share"] = report.unused_frame_share;
  json["relay_moves"] = report.relay_moves;
  for (const auto& [name, ride] : report.places) {
    json["places"][name] = {{"metres", ride.metres},
                            {"fresh_share", ride.fresh_share},
                            {"jolts_per_m", ride.jolts_per_m},
                            {"stops_per_100m", ride.stops_per_100m},
                            {"wait_max_s", ride.wait_max_s}};
  }
  for (const auto& [name, line] : report.media.lines) {
    json["lines"][name] = {{"out", of(line.outward)}, {"in", of(line.inward)}};
  }
  for (const auto& [name, cells] : report.media.radios) {
    for (const audit::CellFigures& cell : cells) {
      json["radios"][name].push_back({{"robots", cell.robots},
                                      {"air_share", cell.air_share},
                                      {"marked_share", cell.marked_share},
                                      {"collided_share", cell.collided_share},
                                      {"aged_share", cell.aged_share},
                                      {"lost_share", cell.lost_share}});
    }
  }
  if (!report.media.caveats.empty()) json["caveats"] = report.media.caveats;
}

void add_promises(const audit::Report& report, Json& json) {
  const audit::Verdict& verdict = report.verdict;
  json["missed_ticks"] = verdict.missed_ticks;
  json["missed_ticks_excused"] = {{"robot_frozen", verdict.frozen_ticks},
                                  {"host_held_up", verdict.held_up_ticks}};
  json["missed_ticks_in_doubt"] = verdict.doubtful_ticks;
  json["broken_promises"] = report.broken_promises;
  json["findings"] = report.findings;
  json["crashes"] = report.crashes;
  json["unchecked"] = report.unchecked;
  Json& promises = json["promises"];
  for (std::size_t promise = 0; promise < verdict.broken.size(); ++promise) {
    promises[audit::kPromiseNames[promise]]["broken"] = verdict.broken[promise].count;
  }
  promises["fresh"].update(
      {{"accept_within_ms", to_ms(report.limits.accept_within)},
       {"expire_after_ms", to_ms(report.limits.expire_after)},
       {"oldest_at_start_ms", to_ms(verdict.oldest_at_start)},
       {"oldest_at_end_ms", to_ms(verdict.oldest_at_end)},
       {"ticks_past_500_ms", verdict.ticks_past_500ms},
       {"metres_past_500_ms", static_cast<double>(verdict.um_past_500ms) / 1e6}});
  promises["ordered"]["plans"] = verdict.plans;
  promises["stops"]["stop_ms"] = in_ms(verdict.stopping);
  promises["bounded"].update({{"top_speed", verdict.top_speed_um_s / 1e6},
                              {"tick_late_ms", in_ms(verdict.lateness)},
                              {"discarded_commands", verdict.discarded_commands}});
  promises["logged"].update(
      {{"commands", verdict.commands}, {"unconfirmed", verdict.unconfirmed_commands}});
  json["refusals"] = verdict.refusals;
}

void add_details(const audit::Report& report, Json& json) {
  json["scenario"] = {{"seed", report.seed},
                      {"robots", report.robots},
                      {"relays", report.relay_count},
                      {"slots", report.slots},
                      {"warmup_s", to_seconds(report.warmup)},
                      {"duration_s", to_seconds(report.duration)}};
  json["relays"] = Json::object();
  for (const auto& [name, share] : report.relays) json["relays"][name] = of(share);
  for (const auto& [name, share] :
       {std::pair{"min", 0.0}, {"p5", 0.05}, {"p50", 0.5}, {"p95", 0.95}, {"max", 1.0}}) {
    json["robots_against_weight"][name] = audit::quantile(report.robots_against_weight, share);
  }
  for (std::size_t stage = 0; stage < report.budget.size(); ++stage) {
    json["stages_ms"][audit::kStageNames[stage]] = in_ms(report.budget[stage]);
  }
  json["failovers"] = Json::array();
  for (const audit::Failover& failover : report.failovers) {
    json["failovers"]
        .emplace_back(of(failover.fault))
        .update({{"robots", failover.without_lease.count()},
                 {"robots_stopped", failover.robots_stopped},
                 {"without_lease_ms", in_ms(failover.without_lease)},
                 {"before_ms", in_ms(failover.before)}});
  }
  json["usage"] = Json::object();
  for (const auto& [role, cost] : report.costs) {
    json["usage"][role] = {{"nodes", cost.nodes},
                           {"cpu_s", to_seconds(cost.cpu)},
                           {"most_cpu_s", to_seconds(cost.most_cpu)},
                           {"peak_memory_bytes", cost.peak_memory_bytes},
                           {"sent_bytes", cost.sent_bytes},
                           {"received_bytes", cost.received_bytes}};
  }
  json["faults"] = Json::array();
  for (const audit::FaultMark& fault : report.faults) {
    json["faults"].emplace_back(of(fault)).update(
        {{"robots", fault.robots},
         {"metres_lost", or_null(fault.metres_lost)},
         {"without_lease_max_ms", to_ms(fault.longest_lapse)},
         {"overlaps", fault.overlaps}});
  }
  json["orders"] = Json::array();
  for (const audit::FaultMark& order : report.orders) {
    json["orders"].push_back(of(order));
  }
  json["spells"] = Json::array();
  for (const audit::SpellMark& spell : report.spells) {
    std::vector<std::size_t> faults(spell.end - spell.first);
    std::iota(faults.begin(), faults.end(), spell.first);
    json["spells"].push_back({{"at_s", to_seconds(spell.at)},
                              {"until_s", to_seconds(spell.until)},
                              {"faults", faults},
                              {"metres_per_s_before", or_null(spell.pace_before)},
                              {"metres_per_s_during", or_null(spell.pace_during)},
                              {"metres_lost", or_null(spell.metres_lost)},
                              {"without_lease_max_ms", to_ms(spell.longest_lapse)}});
  }
  json["by_second"] = {{"metres", rounded(report.metres_by_second)},
                       {"fresh_share", rounded(report.fresh_share_by_second)},
                       {"pool_busy", rounded(report.pool_busy_by_second)}};
}

}  // namespace

std::string to_json(const audit::Report& report) {
  Json json;
  if (report.witnessed) add_figures(report, json);
  add_promises(report, json);
  if (report.witnessed) add_details(report, json);
  if (report.witnessed) add_media(report, json);
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace leash::report
