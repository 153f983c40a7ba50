#include <algorithm>
#include <cmath>
#include <ranges>

#include "lab/scenario/keys.h"

namespace leash::lab {
namespace {

constexpr std::size_t kMostOrders = 100;
constexpr NodeIndex kMostRobotsNamed = 200;

NodeRange read_robots_ordered(config::Table& table, const Scenario& scenario) {
  if (!table.has("target")) return {0, scenario.robot_count()};
  const Result<NodeRange> target = scenario.resolve(table.text("target"));
  if (!target || target->end > scenario.robot_count() || target->size() == 0) {
    table.refuse("target", target ? "must name robots" : target.error().message);
    return {};
  }
  if (target->size() > kMostRobotsNamed &&
      target->size() < scenario.robot_group(target->first).nodes.size()) {
    table.refuse("target",
                 fmt::format("must be a whole group, or at most {} robots", kMostRobotsNamed));
  }
  return *target;
}

// With no target, all of that customer's robots.
void keep_to_site(config::Table& table, const Scenario& scenario, Order& order) {
  const auto is_own = [&](NodeIndex robot) { return scenario.identity(robot).site == order.site; };
  auto& [first, end] = order.target;
  if (!table.has("target")) {
    while (first < end && !is_own(first)) ++first;
    while (first < end && !is_own(end - 1)) --end;
    order.target_name = "all robots of " + order.site;
  }
  if (first == end || !std::ranges::all_of(std::views::iota(first, end), is_own))
    table.refuse("site", "must be the customer of all of `target`, or of groups that are in a row");
}

Order read_order(config::Table& table, const Scenario& scenario) {
  using enum Order::Verb;
  Order order{.giver = static_cast<NodeIndex>(scenario.nodes.size())};
  table.require("verb", "\"hold\"");
  const auto& [hold, limit, model] = Order::kVerbNames;
  order.verb = table.choice("verb", kHold, {{hold, kHold}, {limit, kLimit}, {model, kModel}});
  if (table.has("for_s")) order.lasts = table.duration("for_s", {}, kRunSeconds);
  order.target = read_robots_ordered(table, scenario);
  order.target_name = table.text("target", "all robots");
  order.site = table.text("site", "");
  if (!order.site.empty()) keep_to_site(table, scenario, order);
  if (table.has("percent")) order.percent = table.number("percent", 100, {0.01, 100});
  order.area = table.numbers("area", {-1e5, 1e5});
  if (table.has("area") && (order.area.size() < 6 || order.area.size() % 2 != 0)) {
    table.refuse("area", "must be the x and y of three or more corners");
  }
  if (order.percent)
    order.target_name = fmt::format("{:g}% of {}", *order.percent, order.target_name);
  if (!order.area.empty()) order.target_name += " in an area";
  if (order.verb == kLimit) {
    table.require("to", "0.3");
    order.to_um_s =
        static_cast<std::int32_t>(std::lround(1e6 * table.number("to", 1, {0.001, 100})));
  } else if (order.verb == kModel) {
    table.require("model_version", "\"fake-1\"");
    read_pin(table, order.model_version, order.fallback_version);
  }
  return order;
}

}  // namespace

void read_orders(config::Table root, Runner runner, Scenario& scenario) {
  for (config::Table table : read_tables(root, "orders", kMostOrders)) {
    if (runner == Runner::kProcesses) {
      root.refuse("orders", "are only for `leash sim`; give a real cluster `leash order`");
    }
    const std::string name = fmt::format("operator-{}", scenario.orders.size());
    scenario.orders.push_back(read_order(table, scenario));
    scenario.nodes.push_back({.name = name,
                              .role = wire::Role::kOperator,
                              .start_at = table.duration("at_s", {}, kRunSeconds),
                              .seed = stable_hash(name, scenario.seed),
                              .place = read_place_of(table, scenario)});
  }
}

}  // namespace leash::lab
