#include "ops/documents.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/time.h"
#include "guard/refusal.h"
#include "log/hindrance.h"
#include "ops/fleet/customers.h"
#include "ops/fleet/orders.h"
#include "ops/fleet/versions.h"

namespace leash::ops {
namespace {

constexpr std::size_t kMostNamed = 20;
constexpr std::uint32_t kLongExpiryMs = 1500;

double rounded(double value, double parts = 100) { return std::round(value * parts) / parts; }

// Null means unknown.
Json only_if(bool known, const auto& value) { return known ? Json(value) : Json(); }
Json or_null(std::optional<double> value) { return value ? Json(rounded(*value, 1000)) : Json(); }
Json text_or_null(std::string_view bytes) { return only_if(!bytes.empty(), as_text(bytes)); }
Json positive_or_null(auto value) { return only_if(value > 0, value); }

Json refusals_by_reason(const auto& counts) {
  Json by_reason = Json::object();
  for (std::size_t i = 0; const std::uint64_t count : counts) {
    if (count > 0) by_reason[word_for(guard::kRefusalNames, i)] = count;
    ++i;
  }
  return by_reason;
}

Json json_of(const Finding& finding) {
  return {{"level", name_of(finding.level)}, {"cause", finding.cause}, {"words", finding.words}};
}

// A whole number, unless a pod has lent part of a slot.
Json slots_json(double slots) {
  const std::int64_t tenths = std::llround(10 * slots);
  return tenths % 10 == 0 ? Json(tenths / 10) : Json(static_cast<double>(tenths) / 10);
}

Json thin_lines_json(const Overview& fleet) {
  Json list = Json::array();
  for (const CustomersLine& one : thin_lines(fleet.registry)) {
    list.push_back({{"site", as_text(one.site)},
                    {"mbit_s", rounded(one.line->mbit_s(), 10)},
                    {"frame_bytes", std::llround(one.line->frame_bytes())},
                    {"fitting_bytes", std::llround(one.line->fitting_bytes())},
                    {"carries_one_robot", !one.line->carries_none()},
                    {"words", one.words()}});
  }
  return list;
}

Json pods_json(const Overview& fleet) {
  Json list = Json::array();
  for (const ServerState* server : fleet.servers) {
    if (server->gpus() == 0) continue;
    const bool is_heard = health_of(*server) != kServerUnheard;
    list.push_back({{"name", as_text(server->name())},
                    {"gpus", server->gpus()},
                    {"gpus_serving", only_if(is_heard, server->gpus_serving())},
                    {"health", kServerHealths[fleet.health_of(*server)]}});
  }
  return list;
}

Json relays_json(const Overview& fleet) {
  Json list = Json::array();
  for (const SilentRelay& relay : fleet.states.silent()) {
    list.push_back(
        {{"name", as_text(relay.name())}, {"state", "silent"}, {"why", as_text(relay.why())}});
  }
  for (const auto& [relay, robots, isolated, cut_off] : fleet.relays) {
    const auto [slots, busy] = slots_of(*relay);
    const char* state = relay->open() ? "open" : "closed";
    if (in_reserve(*relay)) state = "reserve";
    if (relay->catching_up()) state = "catching_up";
    if (relay->draining()) state = "draining";
    if (isolated) state = "isolated";
    list.push_back({{"name", as_text(relay->name())},
                    {"zone", text_or_null(relay->zone())},
                    {"state", cut_off ? "cut_off" : state},
                    {"duty", word_for(kDuties, relay->duty())},
                    {"robots", robots},
                    {"slots", slots_json(slots)},
                    {"busy_slots", busy},
                    {"load", rounded(relay->busy_share())},
                    {"keyring", text_or_null(relay->keyring_digest())},
                    {"build", text_or_null(relay->build())}});
  }
  return list;
}

struct ModelSums {
  std::vector<const ServerState*> servers;
  std::vector<const Outcomes*> outcomes;
  std::size_t pinned_robots = 0;
};

Json json_of(const Overview& fleet, std::string_view version, ModelSums& model) {
  Json json = {{"version", as_text(version)}};
  const auto health = [&](const ServerState* server) { return fleet.health_of(*server); };
  for (std::size_t i = 0; i < kServerHealths.size(); ++i) {
    json[kServerHealths[i]] = std::ranges::count(model.servers, i, health);
  }
  std::ranges::stable_sort(model.servers, std::greater(), health);
  Json unwell = Json::array();
  std::vector<const ServerState*> timed;
  for (const ServerState* server : model.servers) {
    if (health(server) != kServerUnheard && server->latency_ms() > 0) {
      timed.push_back(server);
    }
    if (health(server) == 0 || unwell.size() == kMostNamed) continue;
    unwell.push_back(
        {{"name", as_text(server->name())}, {"health", kServerHealths[health(server)]}});
  }
  json["first_unwell"] = std::move(unwell);
  std::ranges::sort(timed, {}, &ServerState::latency_ms);
  json["latency_ms"] = timed.empty() ? Json() : Json(timed[timed.size() / 2]->latency_ms());
  json["cut_short"] = !timed.empty() && timed[timed.size() / 2]->cut_short();
  for (const OutcomeKind& kind : kOutcomeKinds) {
    std::uint64_t sum = 0;
    for (const Outcomes* calls : model.outcomes) sum += (calls->*kind.get)();
    json["outcomes"][kind.word] = sum;
  }
  json["pinned_robots"] = model.pinned_robots;
  return json;
}

Json models_json(const Overview& fleet) {
  std::map<std::string_view, ModelSums> models;
  for (const ServerState* server : fleet.servers) {
    models[server->model_version()].servers.push_back(server);
  }
  const auto add_outcomes = [&](const auto& from) {
    for (const Outcomes& calls : from.outcomes()) {
      const auto has_some = [&](const OutcomeKind& kind) { return (calls.*kind.get)() > 0; };
      if (std::ranges::any_of(kOutcomeKinds, has_some))
        models[calls.model_version()].outcomes.push_back(&calls);
    }
  };
  std::ranges::for_each(fleet.states.relays(), add_outcomes);
  add_outcomes(fleet.states);
  for (const auto& [name, robot] : fleet.registry.robots()) {
    const std::string& pin = robot.state.model_version();
    if (!pin.empty() && is_heard(robot.state)) ++models[pin].pinned_robots;
  }
  Json list = Json::array();
  for (auto& [version, model] : models) list.push_back(json_of(fleet, version, model));
  return list;
}

// Of the nodes that are heard.
Json builds_json(const Overview& fleet) {
  struct Nodes {
    std::size_t relays = 0, servers = 0, robots = 0;
  };
  std::map<std::string_view, Nodes> builds;
  for (const RelayState& relay : fleet.states.relays()) ++builds[relay.build()].relays;
  for (const ServerState* server : fleet.servers) {
    if (health_of(*server) != kServerUnheard) ++builds[server->build()].servers;
  }
  for (const auto& [name, robot] : fleet.registry.robots()) {
    if (is_heard(robot.state)) ++builds[robot.state.telemetry().build()].robots;
  }
  Json list = Json::array();
  for (const auto& [build, nodes] : builds) {
    list.push_back({{"build", text_or_null(build)},
                    {"relays", nodes.relays},
                    {"servers", nodes.servers},
                    {"robots", nodes.robots}});
  }
  return list;
}

Json pool_json(const ShortPool& pool, const std::optional<Slowdown>& slowdown) {
  std::string words =
      "The pool is short, so robots take turns on " + counted(pool.servers, "server");
  if (pool.expire_after_ms > 0)
    words += fmt::format(", with plans that expire after {} ms", pool.expire_after_ms);
  words += '.';
  if (!pool.waiting_pins.empty()) {
    words += fmt::format(" Robots that wait are pinned to {:?}, and need servers of their version.",
                         fmt::join(pool.waiting_pins, ", "));
  }
  if (slowdown) {
    words += " The model has slowed, so look there before you add servers.";
  } else if (pool.withholds_slots()) {
    words += fmt::format(" They use {} of their {} slots.", pool.slots, pool.slots_configured);
  } else if (pool.servers_wanted > 0) {
    words +=
        fmt::format(" About {} would carry the fleet{}.", pool.servers_wanted,
                    pool.expire_after_ms < kLongExpiryMs ? ", or fewer with a later expiry" : "");
  }
  Json waits = Json::array();
  for (const RobotState* robot : pool.longest_waits) {
    waits.push_back({{"name", as_text(robot->name())}, {"waited_s", robot->waited_ms() / 1e3}});
  }
  return {{"words", words},
          {"servers", pool.servers},
          {"servers_wanted", positive_or_null(pool.servers_wanted)},
          {"expire_after_ms", positive_or_null(pool.expire_after_ms)},
          {"s_per_metre", positive_or_null(rounded(pool.s_per_metre))},
          {"longest_waits", std::move(waits)}};
}

Json pools_json(const auto& pools) {
  Json list = Json::array();
  for (const auto& [name, pool] : pools) {
    list.push_back({{"name", name},
                    {"servers", pool.servers},
                    {"slots", pool.slots},
                    {"lent_slots", slots_json(pool.lent)},
                    {"busy_slots", pool.busy},
                    {"lost_slots", pool.lost}});
  }
  return list;
}

Json json_of(const SiteSums& site) {
  const bool seen = !site.fleet->relays.empty();
  const bool named = !site.terms.name().empty();
  return {
      {"name", site.name},
      {"verdict", json_of(site.findings().front())},
      {"robots", only_if(seen, site.fleet->robots)},
      {"metres_per_s", or_null(site.fleet->figures.metres_per_s)},
      {"fresh_share", or_null(site.fleet->figures.fresh_share)},
      {"wait_max_s", or_null(site.fleet->figures.wait_max_s)},
      {"own_slots", only_if(seen, slots_json(site.own_slots))},
      {"borrowed_slots", only_if(seen, slots_json(site.borrowed_slots))},
      {"slots_wanted", only_if(tells_demand(site.fleet->states), rounded(site.slots_wanted, 10))},
      {"planned_slots", only_if(named, rounded(site.terms.planned_slots(), 10))},
      {"reserved_slots", only_if(named, site.terms.reserved_slots())},
      {"line", Line::kStates[site.fleet->line.state]},
      {"round_trip_s", or_null(site.fleet->line.round_trip_s)}};
}

std::string_view watched_site(const Overview& fleet) {
  if (!fleet.states.customer().empty()) return fleet.states.customer();
  if (!fleet.site.empty() || fleet.relays.empty()) return fleet.site;
  return site_of(fleet.states.relays(0));
}

}  // namespace

Json status_json(const Overview& fleet, const std::vector<Finding>& findings) {
  std::array<std::uint64_t, guard::kRefusalCount> refusals{};
  std::uint64_t missed_ticks = 0;
  for (const auto& [name, robot] : fleet.registry.robots()) {
    const wire::Telemetry& telemetry = robot.state.telemetry();
    missed_ticks += telemetry.missed_ticks();
    for (int i = 0; i < std::min<int>(telemetry.refusals_size(), refusals.size()); ++i) {
      refusals[i] += telemetry.refusals(i);
    }
  }
  Json status = {{"verdict", json_of(findings.front())},
                 {"findings", Json::array()},
                 {"metres_per_s", or_null(fleet.figures.metres_per_s)},
                 {"fresh_share", or_null(fleet.figures.fresh_share)},
                 {"wait_max_s", or_null(fleet.figures.wait_max_s)},
                 {"slowest_stop_s", or_null(fleet.figures.slowest_stop_s)},
                 {"missed_ticks", missed_ticks}};
  for (const Finding& finding : findings) status["findings"].push_back(json_of(finding));
  for (std::size_t i = 0; i < kRobotStates.size(); ++i) {
    status["robots"][kRobotStates[i]] = fleet.robots_by_state[i];
  }
  status["robots_in_trouble"] = {{"count", fleet.troubles.size()},
                                 {"first", troubles_json(fleet, kMostNamed)}};
  status["site"] = text_or_null(watched_site(fleet));
  status["customers"] = customers_json(fleet, kMostNamed);
  status["orders"] = orders_json(fleet);
  status["robots_paused"] = paused_json(fleet, kMostNamed);
  status["robots_with_notes"] = notes_json(fleet, kMostNamed);
  status["short_pool"] = fleet.short_pool ? pool_json(*fleet.short_pool, fleet.slowdown) : Json();
  status["relays"] = relays_json(fleet);
  status["unseen_relays"] = fleet.unseen.size();
  status["models"] = models_json(fleet);
  status["pods"] = pods_json(fleet);
  status["thin_lines"] = thin_lines_json(fleet);
  add_versions({&fleet.states}, status);
  status["pools"] = pools_json(fleet.pools);
  status["builds"] = builds_json(fleet);
  status["refusals"] = refusals_by_reason(refusals);
  return status;
}

Json region_json(const Region& region) {
  Json json = {{"verdict", json_of(region.findings().front())}};
  for (const Finding& finding : region.findings()) json["findings"].push_back(json_of(finding));
  for (const SiteSums& site : region.sites()) json["sites"].push_back(json_of(site));
  json["orders"] = orders_json(region);
  json["pools"] = pools_json(region.pools());
  std::vector<const States*> sites;
  for (const SiteSums& site : region.sites()) sites.push_back(&site.fleet->states);
  add_versions(sites, json);
  return json;
}

Json customers_json(const Overview& fleet, std::size_t most) {
  std::vector<Customer> customers = customers_of(fleet);
  Json json = {{"count", customers.size()}};
  std::erase_if(customers, [](const Customer& one) { return one.troubles.empty(); });
  json["in_trouble"] = {{"count", customers.size()}, {"first", Json::array()}};
  customers.resize(std::min(customers.size(), most));
  for (const Customer& one : customers) {
    const Trouble& worst = *one.troubles.front();
    json["in_trouble"]["first"].push_back(
        {{"name", as_text(one.site)},
         {"robots", one.robots},
         {"robots_in_trouble", one.troubles.size()},
         {"robots_out_of_work", one.out_of_work},
         {"trouble",
          fmt::format("{} of {} out of work. {}: {}", one.out_of_work, counted(one.robots, "robot"),
                      as_text(worst.robot->name()), worst.words)}});
  }
  return json;
}

Json troubles_json(const Overview& fleet, std::size_t most) {
  Json list = Json::array();
  for (const Trouble& trouble : fleet.troubles) {
    if (list.size() == most) break;
    list.push_back({{"name", as_text(trouble.robot->name())},
                    {"kind", Trouble::kNames[trouble.kind]},
                    {"trouble", trouble.words}});
  }
  return list;
}

Json paused_json(const Overview& fleet, std::size_t most) {
  std::vector<const RobotState*> paused;
  for (const auto& [name, robot] : fleet.registry.robots()) {
    if (state_of(robot.state) == kHeld || robot.state.sign_off().unfinished() > 0) {
      paused.push_back(&robot.state);
    }
  }
  std::ranges::stable_sort(paused, std::greater(), [](const RobotState* robot) {
    return std::pair(robot->has_sign_off(), robot->held_ms());
  });
  Json list = Json::array();
  for (const RobotState* robot : paused | std::views::take(std::min(most, paused.size()))) {
    list.push_back({{"name", as_text(robot->name())}, {"pause", pause_of(*robot).value_or("")}});
  }
  return {{"count", paused.size()}, {"first", std::move(list)}};
}

Json notes_json(const Overview& fleet, std::size_t most) {
  std::size_t count = 0, limited = 0;
  Json list = Json::array();
  // Those that are limited come first, since one stall of a machine gives all of its robots a note.
  for (const bool has_limit : {true, false}) {
    for (const auto& [name, robot] : fleet.registry.robots()) {
      if (robot.state.has_speed_limit_m_s() != has_limit) continue;
      const std::vector<std::string> notes = notes_of(robot.state);
      if (notes.empty()) continue;
      limited += has_limit ? 1 : 0;
      if (count++ >= most) continue;
      list.push_back({{"name", as_text(name)}, {"notes", fmt::to_string(fmt::join(notes, "; "))}});
    }
  }
  return {{"count", count}, {"limited", limited}, {"first", std::move(list)}};
}

Json robot_json(const Overview& fleet, const Registry::Robot& entry) {
  const RobotState& robot = entry.state;
  const wire::Telemetry& telemetry = robot.telemetry();
  const auto trouble = trouble_of(robot, fleet.served);
  const auto placed = [&](float value) { return only_if(has_place(robot), rounded(value)); };
  const bool rated = robot.has_rates() && is_heard(robot);
  Json json;
  json["name"] = as_text(robot.name());
  json["state"] = kRobotStates[state_of(robot)];
  json["cause"] = only_if(state_of(robot) == wire::WAITING, word_for(kCauses, robot.cause()));
  const std::optional<bool> stuck = is_stuck(robot);
  json["stuck"] = stuck ? Json(*stuck) : Json();
  json["trouble_kind"] = trouble ? Json(Trouble::kNames[trouble->kind]) : Json();
  json["trouble"] = trouble ? Json(trouble->words) : Json();
  json["hindrance"] = text_or_null(hindrance_of(robot).value_or(""));
  json["hindrance_code"] =
      only_if(telemetry.hindrance() != 0,
              log::code_of(static_cast<log::Hindrance::Reason>(telemetry.hindrance())));
  json["pause"] = text_or_null(pause_of(robot).value_or(""));
  json["notes"] = notes_of(robot);
  json["orders"] = Json::array();
  for (const std::string& id : robot.obeys()) json["orders"].push_back(as_text(id));
  json["restraints"] = text_or_null(telemetry.restraints());
  json["speed_limit_m_s"] =
      only_if(robot.has_speed_limit_m_s(), rounded(robot.speed_limit_m_s(), 1000));
  json["held_s"] = only_if(state_of(robot) == kHeld, robot.held_ms() / 1e3);
  json["unfinished_tasks"] = only_if(robot.has_sign_off(), robot.sign_off().unfinished());
  json["instruction"] = as_text(telemetry.instruction());
  json["x_m"] = placed(telemetry.x_m());
  json["y_m"] = placed(telemetry.y_m());
  json["yaw_rad"] = placed(telemetry.yaw_rad());
  json["metres_per_s"] = only_if(rated, rounded(speed_of(robot)));
  json["waited_s"] = only_if(wants_to_move(robot), robot.waited_ms() / 1e3);
  json["silent_s"] = robot.silent_ms() / 1e3;
  json["relay"] = as_text(entry.relay);
  json["epoch"] = robot.epoch();
  json["weight"] = rounded(robot.weight(), 1000);
  json["pinned_version"] = text_or_null(robot.model_version());
  json["build"] = text_or_null(telemetry.build());
  json["boot"] = boot_of(robot);
  json["driven_m"] = static_cast<double>(millimetres_in(telemetry)) / 1e3;
  json["has_odometry"] = telemetry.has_measured_mm();
  const bool timed = telemetry.timed_stops() > 0;
  json["timed_stops"] = telemetry.timed_stops();
  json["last_stop_s"] = only_if(timed, telemetry.last_stop_ms() / 1e3);
  json["slowest_stop_s"] = only_if(timed, telemetry.slowest_stop_ms() / 1e3);
  json["spent_s"] = Json();
  for (std::size_t use = 0; const std::uint64_t ticks : telemetry.spent().ticks()) {
    json["spent_s"][word_for(kUses, use++)] = static_cast<double>(ticks) / kTicksPerSecond;
  }
  json["missed_ticks"] = telemetry.missed_ticks();
  json["archive_behind_s"] = telemetry.archive_behind_s();
  json["bucket_fails"] = telemetry.bucket_fails();
  json["log_hours_left"] =
      only_if(telemetry.has_log_hours_left(), rounded(telemetry.log_hours_left()));
  json["refusals"] = refusals_by_reason(telemetry.refusals());
  return json;
}

Json robots_json(const Overview& fleet) {
  Json list = Json::array();
  for (const auto& [name, robot] : fleet.registry.robots())
    list.push_back(robot_json(fleet, robot));
  return list;
}

Json servers_json(const Overview& fleet) {
  Json list = Json::array();
  for (const ServerState* server : fleet.servers) {
    list.push_back({{"name", as_text(server->name())},
                    {"health", kServerHealths[fleet.health_of(*server)]},
                    {"version", as_text(server->model_version())},
                    {"latency_ms", positive_or_null(server->latency_ms())},
                    {"cut_short", server->cut_short()},
                    {"silent_s", server->silent_ms() / 1e3},
                    {"build", text_or_null(server->build())}});
  }
  return list;
}

Json floor_json(const Overview& fleet) {
  Json floor;
  for (const char* column : {"name", "x", "y", "yaw", "state", "unplaced"})
    floor[column] = Json::array();
  for (const auto& [name, robot] : fleet.registry.robots()) {
    if (!has_place(robot.state)) {
      floor["unplaced"].push_back(as_text(name));
      continue;
    }
    const wire::Telemetry& telemetry = robot.state.telemetry();
    floor["name"].push_back(as_text(name));
    floor["x"].push_back(rounded(telemetry.x_m()));
    floor["y"].push_back(rounded(telemetry.y_m()));
    floor["yaw"].push_back(rounded(telemetry.yaw_rad(), 10));
    floor["state"].push_back(state_of(robot.state));
  }
  return floor;
}

Json history_json(const std::deque<Monitor::Sample>& history) {
  Json rows = Json::array();
  for (const auto& [at, label, figures] : history) {
    // Counted back from the newest, so that a step of the wall clock folds no line over itself.
    const double unix_s = history.back().unix_s - to_seconds(history.back().at - at);
    rows.push_back({{"unix_s", rounded(unix_s)},
                    {"metres_per_s", or_null(figures.metres_per_s)},
                    {"fresh_share", or_null(figures.fresh_share)},
                    {"wait_p50_s", or_null(figures.wait_p50_s)},
                    {"wait_max_s", or_null(figures.wait_max_s)}});
  }
  return rows;
}

}  // namespace leash::ops
