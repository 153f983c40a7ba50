#include <algorithm>

#include "lab/scenario/keys.h"

namespace leash::lab {
namespace {

constexpr std::size_t kMostPersons = 1000;

PersonGroup read_person_group(config::Table& table, const Scenario& scenario) {
  PersonGroup group{.name = read_plain_name(table, "persons")};
  if (scenario.resolve(group.name)) table.refuse("name", "another group has that name");
  table.require("target", "\"pickers:0\"");
  const Result<NodeRange> target = scenario.resolve(table.text("target"));
  if (target && target->end <= scenario.robot_count() && target->size() <= kMostPersons) {
    group.target = *target;
  } else {
    table.refuse("target", target ? fmt::format("must name at most {} robots", kMostPersons)
                                  : target.error().message);
  }
  if (table.has("for_s")) group.lasts = table.duration("for_s", {}, kRunSeconds);
  group.from_others = table.boolean("from_others", false);
  group.site = table.text("site", "");
  const auto is_it = [&](const Place& place) {
    return place.is_customer && place.name == group.site;
  };
  if (!group.site.empty() && std::ranges::none_of(scenario.places, is_it))
    table.refuse("site", "must be a place that has robots and no relays");
  group.m_s = table.number("v", group.m_s, {-100, 100});
  group.rad_s = table.number("w", group.rad_s, {-100, 100});
  group.delay = table.duration("delay_ms", {}, kDelayMs);
  return group;
}

}  // namespace

void read_persons(config::Table root, Runner runner, Scenario& scenario) {
  for (config::Table table : read_tables(root, "persons", kMostPersons)) {
    if (runner == Runner::kProcesses)
      root.refuse("persons", "are only for `leash sim`; give a real cluster `leash desk`");
    PersonGroup group = read_person_group(table, scenario);
    const auto first = static_cast<NodeIndex>(scenario.nodes.size());
    group.nodes = {first, first + group.target.size()};
    Node node{.role = wire::Role::kOperator,
              .group = scenario.persons.size(),
              .start_at = table.duration("at_s", {}, kRunSeconds),
              .place = read_place_of(table, scenario)};
    for (NodeIndex nth = 0; nth < group.nodes.size(); ++nth) {
      node.name = fmt::format("{}:{}", group.name, nth);
      node.seed = stable_hash(node.name, scenario.seed);
      scenario.nodes.push_back(node);
    }
    scenario.groups.emplace(group.name, group.nodes);
    scenario.persons.push_back(std::move(group));
  }
}

}  // namespace leash::lab
