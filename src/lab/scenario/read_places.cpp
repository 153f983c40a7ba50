// [[places]] and [[paths]], and the keys of other tables that name a place.
#include <algorithm>
#include <ranges>
#include <set>

#include "config/suggest.h"
#include "lab/scenario/keys.h"

namespace leash::lab {
namespace {

constexpr std::size_t kMaxPaths = 100'000;
constexpr config::Range kLineMbitS{0, 1e7};
constexpr double kPeakOverMean = 1.25;
constexpr double kLeastMbitS = 0.001;

// The first place, if there is no such.
std::size_t find_place(config::Table& table, std::string_view key, std::string_view name,
                       const Scenario& scenario) {
  const auto found = std::ranges::find(scenario.places, name, &Place::name);
  if (found != scenario.places.end()) return found - scenario.places.begin();
  std::vector<std::string_view> names;
  names.reserve(scenario.places.size());
  for (const Place& place : scenario.places) names.push_back(place.name);
  table.refuse(
      key, fmt::format("no place is named \"{:.100}\"; {}", name,
                       names.empty() ? "add a [[places]] table" : config::suggest(name, names)));
  return 0;
}

Place read_place(config::Table table, const Scenario& scenario) {
  Place place{.name = read_plain_name(table, "site-0")};
  if (std::ranges::count(scenario.places, place.name, &Place::name) > 0) {
    table.refuse("name", fmt::format("\"{}\" is taken; give each place its own name", place.name));
  }
  place.relay_count = table.integer("relays", place.relay_count, {0, kMaxRelaysOfAMesh});
  const double mbit_s = table.number("line_mbit_s", 0, kLineMbitS);
  if (mbit_s > 0 && mbit_s < kLeastMbitS) {
    table.refuse("line_mbit_s", fmt::format("must be at least {}, or 0 for no limit", kLeastMbitS));
  }
  place.line_bit_s = 1e6 * mbit_s;
  place.line_queue = table.duration("line_queue_ms", place.line_queue, kDelayMs);
  place.shares_servers = table.boolean("shares_servers", place.shares_servers);
  if (!place.shares_servers && place.relay_count == 0) {
    table.refuse("shares_servers",
                 "a place keeps its servers by giving them only its own relays, and this one has "
                 "none; give it relays, or remove this key");
  }
  wire::Site& site = place.site = {place.name};
  const config::Range slots{0, wire::kMostSiteSlots};
  site.planned_slots = table.number("planned_slots", 0, {wire::kLeastPlannedSlots, slots.high});
  site.reserved_slots = static_cast<int>(table.integer("reserved_slots", 0, slots));
  site.max_slots = static_cast<int>(table.integer("max_slots", site.max_slots, slots));
  if (site.reserved_slots > site.max_slots) table.refuse("max_slots", "is under reserved_slots");
  return place;
}

void read_path(config::Table table, Scenario& scenario) {
  const Path path{.delay = table.duration("round_trip_ms", {}, kDelayMs) / 2,
                  .jitter = table.duration("jitter_ms", {}, kDelayMs),
                  .loss = table.number("loss", 0, kShare)};
  if (!table.has("between")) return table.require("between", R"(["site-0", "zone-a"])");
  const std::vector<std::string> ends = table.texts("between");
  if (ends.size() != 2 || ends[0] == ends[1]) {
    return table.refuse("between", R"(must be two different places, like ["site-0", "zone-a"])");
  }
  const std::size_t one = find_place(table, "between", ends[0], scenario);
  const std::size_t other = find_place(table, "between", ends[1], scenario);
  if (one == other) return;
  scenario.places[one].paths.emplace(other, path);
  if (!scenario.places[other].paths.emplace(one, path).second) {
    table.refuse("between", "these two places already have a path; remove one of the two");
  }
}

}  // namespace

void read_places(config::Table root, Scenario& scenario) {
  std::size_t relays = 0;
  for (config::Table table : read_tables(root, "places", kMaxTables)) {
    Place& place = scenario.places.emplace_back(read_place(table, scenario));
    if (relays + place.relay_count > RelaySet().size()) {
      table.refuse("relays",
                   fmt::format("makes over {} relays in all; lower it", RelaySet().size()));
      place.relay_count = 0;
    }
    relays += place.relay_count;
  }
  if (relays == 0 && !scenario.places.empty()) {
    root.refuse("places", "no place has a relay; give one of them relays = 2");
  }
  for (const config::Table table : read_tables(root, "paths", kMaxPaths))
    read_path(table, scenario);
}

// A robot that uses a place's relays is served by all of their servers.
bool takes_guests(const Scenario& scenario, std::size_t place) {
  return scenario.places[place].shares_servers ||
         std::ranges::none_of(scenario.servers, [&](const ServerGroup& group) {
           return group.nodes.size() > 0 && scenario.nodes[group.nodes.first].place == place;
         });
}

void find_customers(config::Table root, Scenario& scenario) {
  std::vector<Place>& places = scenario.places;
  if (places.empty()) return;
  std::vector<bool> has_robots(places.size());
  for (NodeIndex robot = 0; robot < scenario.robot_count(); ++robot)
    has_robots[scenario.nodes[robot].place] = true;
  const auto may_be_hubs = [&](std::size_t at) {
    return !has_robots[at] && places[at].relay_count > 0 && takes_guests(scenario, at);
  };
  for (std::size_t at = 0; at < places.size(); ++at) {
    places[at].is_customer = has_robots[at] && places[at].relay_count == 0 &&
                             std::ranges::any_of(std::views::keys(places[at].paths), may_be_hubs);
  }
  const bool any = std::ranges::any_of(places, &Place::is_customer);
  for (std::size_t at = 0; at < places.size(); ++at) places[at].has_hubs = any && may_be_hubs(at);
  for (NodeIndex robot = 0; robot < scenario.robot_count(); ++robot) {
    const std::string name = scenario.identity(robot).name;
    if (name.size() <= wire::kMaxNameBytes) continue;
    return root.refuse("places", fmt::format("the name {} has over {} bytes; shorten its place's",
                                             name, wire::kMaxNameBytes));
  }
}

void plan_sites(Scenario& scenario) {
  std::vector<double> robots(scenario.places.size());
  std::vector<double> own(scenario.places.size());
  if (scenario.places.empty()) return;
  for (NodeIndex robot = 0; robot < scenario.robot_count(); ++robot) {
    const std::vector<NodeIndex> relays = scenario.first_relays(robot);
    // Any zone may have to serve all the customers that can reach it.
    std::set<std::size_t> zones;
    for (const NodeIndex relay : relays) zones.insert(scenario.nodes[relay].place);
    for (const std::size_t zone : zones) ++robots[zone];
  }
  double unreserved = 0;
  for (const Node& node : scenario.nodes) {
    if (node.role != wire::Role::kServer) continue;
    (scenario.places[node.place].shares_servers ? unreserved : own[node.place]) +=
        scenario.servers[node.group].real_slots();
  }
  for (const Place& place : scenario.places) unreserved -= place.site.reserved_slots;
  for (std::size_t place = 0; place < scenario.places.size(); ++place) {
    double& planned = scenario.places[place].site.planned_slots;
    if (planned > 0) continue;
    const double share = robots[place] / std::max<double>(1, scenario.robot_count());
    planned = kPeakOverMean * share * static_cast<double>(scenario.slot_count()) - own[place];
    // A site is owed half of its plan, and all that is owed must fit in the pool.
    planned = std::max(wire::kLeastPlannedSlots, std::min(planned, 2 * share * unreserved));
  }
}

std::size_t read_place_of(config::Table& table, const Scenario& scenario) {
  if (table.has("place")) return find_place(table, "place", table.text("place"), scenario);
  if (!scenario.places.empty()) {
    table.require("place", fmt::format("\"{}\"", scenario.places.front().name));
  }
  return 0;
}

void read_line_struck(config::Table& table, const Scenario& scenario, Fault& fault) {
  fault.medium = find_place(table, "target", fault.target_name, scenario);
  if (fault.kind != FaultKind::kLineRate) return;
  table.require("to", "50");
  fault.to_bit_s = 1e6 * table.number("to", 1, {kLeastMbitS, kLineMbitS.high});
}

}  // namespace leash::lab
