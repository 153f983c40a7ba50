#include "ops/fleet/orders.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "log/hindrance.h"
#include "ops/fleet/trouble.h"
#include "orders/order.h"

namespace leash::ops {
namespace {

constexpr int kDisobedientNamed = 10;
constexpr std::uint64_t kCatchesUpWithinMs = 5000;

struct InForce {
  const wire::Order* order = nullptr;
  std::size_t obeying = 0;
  std::vector<std::string> others;
  std::set<std::string> lacking;  // Relays that steer without it.
  bool is_stale = false;          // It was in force when a relay last knew.
};

// A relay that lacks the order knows only which of its robots obey it, and a robot that fell silent
// before the order has said nothing of it. Either may be anywhere.
void add_uncounted_robots(const Overview& fleet, InForce& one) {
  const std::string id = orders::id_text(*one.order);
  for (const auto& [name, robot] : fleet.registry.robots()) {
    const RobotState& state = robot.state;
    if (state.has_sign_off() || (is_heard(state) && !one.lacking.contains(robot.relay))) continue;
    if (orders::selects(*one.order, name) &&
        std::ranges::count(state.obeys(), id) + std::ranges::count(state.disobeys(), id) == 0) {
      one.others.push_back(as_text(name));
    }
  }
}

// Its commands are at rest, and its wheels are not.
bool rolls_on(const RobotState& robot) {
  const int hindrance = robot.telemetry().hindrance();
  return (log::is_base_fault(hindrance) || hindrance == log::Hindrance::BASE_ASTRAY) &&
         robot.rates().metres_per_s() == 0 && robot.rates().measured_m_s() > 0;
}

std::vector<InForce> in_force(const Overview& fleet) {
  std::map<std::string, InForce> by_id;
  std::set<std::string> steering;
  for (const RelayState& relay : fleet.states.relays()) {
    if (!relay.catching_up() && relay.up_ms() > kCatchesUpWithinMs) steering.insert(relay.name());
  }
  for (const RelayState& relay : fleet.states.relays()) {
    for (const wire::Order& order : relay.orders()) {
      InForce& one = by_id[orders::id_text(order)];
      if (std::exchange(one.order, &order) == nullptr) one.lacking = steering;
      one.lacking.erase(relay.name());
    }
  }
  for (const wire::Order& order : fleet.states.last_orders()) {
    InForce& one = by_id[orders::id_text(order)];
    if (one.order == nullptr) one = {.order = &order, .is_stale = true};
  }
  for (const auto& [name, robot] : fleet.registry.robots()) {
    if (robot.state.has_sign_off()) continue;
    for (const std::string& id : robot.state.obeys()) {
      InForce& one = by_id[id];
      if (one.order != nullptr && orders::holds(*one.order) && rolls_on(robot.state)) {
        one.others.push_back(as_text(name));
      } else {
        ++one.obeying;
      }
    }
    for (const std::string& id : robot.state.disobeys()) by_id[id].others.push_back(as_text(name));
  }
  std::vector<InForce> all;
  for (InForce& one : std::views::values(by_id)) {
    if (one.order == nullptr) continue;
    add_uncounted_robots(fleet, one);
    all.push_back(std::move(one));
  }
  std::ranges::stable_sort(all, {},
                           [](const InForce& one) { return one.order->given().unix_ms(); });
  return all;
}

std::string first_of(const std::vector<std::string>& names) {
  return fmt::format("{}{}", fmt::join(std::views::take(names, kDisobedientNamed), ", "),
                     names.size() > kDisobedientNamed ? " and more" : "");
}

// By id, the robots that obey each order which no relay has.
std::map<std::string, std::vector<std::string>> foreign_orders(const Overview& fleet) {
  std::map<std::string, std::vector<std::string>> robots;
  for (const auto& [name, robot] : fleet.registry.robots()) {
    if (robot.state.has_sign_off() || !is_heard(robot.state)) continue;
    for (const std::string& id : robot.state.obeys()) robots[id].push_back(as_text(name));
  }
  for (const RelayState& relay : fleet.states.relays()) {
    for (const wire::Order& order : relay.orders()) robots.erase(orders::id_text(order));
  }
  return robots;
}

bool knows_its_orders(const SiteSums& site) {
  return !std::ranges::all_of(site.fleet->states.relays(), &RelayState::catching_up);
}

}  // namespace

void add_orders(const relay::OrdersView& orders, RelayState& state) {
  state.mutable_orders()->Add(orders.in_force.begin(), orders.in_force.end());
  state.set_catching_up(orders.catching_up);
  state.mutable_awaited()->Add(orders.awaited.begin(), orders.awaited.end());
  state.set_orders_unsaved(orders.disk_trouble);
}

Json orders_json(const Overview& fleet) {
  Json list = Json::array();
  for (const auto& [order, obeying, others, lacking, is_stale] : in_force(fleet)) {
    list.push_back({{"id", orders::id_text(*order)},
                    {"verb", orders::verb_of(*order)},
                    {"what", as_text(orders::describe_action(*order))},
                    {"whom", as_text(orders::describe_robots(*order))},
                    {"site", as_text(order->robots().site())},
                    {"by", as_text(order->given().by())},
                    {"why", as_text(order->given().why())},
                    {"unix_s", order->given().unix_ms() / 1000},
                    {"area", order->robots().area()},
                    {"obeying", obeying},
                    {"not_obeying", others.size()},
                    {"not_obeying_robots", others},
                    {"stale", is_stale}});
  }
  return list;
}

Json orders_json(const Region& region) {
  Json all = Json::array();
  for (const SiteSums& site : region.sites()) {
    for (Json& order : orders_json(*site.fleet)) {
      const Json robots = std::exchange(order["not_obeying_robots"], Json::array());
      auto known = std::find_if(all.begin(), all.end(),
                                [&](const Json& one) { return one["id"] == order["id"]; });
      if (known == all.end()) {
        order["in_force_at"] = Json::array();
        known = all.insert(all.end(), order);
      } else {
        for (const char* count : {"obeying", "not_obeying"}) {
          (*known)[count] = (*known)[count].get<std::size_t>() + order[count].get<std::size_t>();
        }
      }
      for (const Json& robot : robots) {
        (*known)["not_obeying_robots"].push_back(site.name + "/" + robot.get<std::string>());
      }
      if (order["stale"] == true) continue;
      (*known)["stale"] = false;
      (*known)["in_force_at"].push_back(site.name);
    }
  }
  for (Json& order : all) {
    const std::set<std::string> sites = order["in_force_at"];
    if (!order["site"].get<std::string>().empty()) continue;
    std::set<std::string> lacking, unknown;
    for (const SiteSums& site : region.sites()) {
      if (!sites.contains(site.name))
        (knows_its_orders(site) ? lacking : unknown).insert(site.name);
    }
    auto& whom = order["whom"].get_ref<std::string&>();
    if (!lacking.empty()) whom += fmt::format(", but NOT at {}", fmt::join(lacking, ", "));
    if (!unknown.empty()) whom += fmt::format(" (not known at {})", fmt::join(unknown, ", "));
  }
  return all;
}

std::string orders_text(const Json& orders) {
  std::string text;
  for (const Json& order : orders) {
    const auto word = [&](const char* key) { return order[key].get<std::string>(); };
    const std::size_t obeying = order["obeying"];
    text += fmt::format("Order     {}  {}: {}. By {}: {}. {} of {} robots obey.{}\n", word("id"),
                        word("what"), word("whom"), word("by"), word("why"), obeying,
                        obeying + order["not_obeying"].get<std::size_t>(),
                        order["stale"] == true ? " That is as last heard." : "");
  }
  return text;
}

std::vector<Finding> judge_orders(const Overview& fleet) {
  const bool none_steers = std::ranges::all_of(fleet.states.relays(), &RelayState::catching_up);
  std::vector<Finding> findings;
  for (const RelayState& relay : fleet.states.relays()) {
    const std::string name = as_text(relay.name());
    if (relay.catching_up() && relay.up_ms() > kCatchesUpWithinMs) {
      findings.push_back(
          {none_steers ? Level::kFault : Level::kWarning, "orders_unknown",
           fmt::format("{} steers no robot, since it may have missed an order. Start the relays "
                       "that it waits for ({}). If they are gone for good, name them in "
                       "`retired` in its config.",
                       name, as_text(fmt::to_string(fmt::join(relay.awaited(), ", "))))});
    }
    if (!relay.orders_unsaved().empty()) {
      findings.push_back(
          {Level::kWarning, "orders_unsaved",
           fmt::format("{} cannot save orders: {}.", name, as_text(relay.orders_unsaved()))});
    }
  }
  for (const auto& [order, obeying, others, lacking, is_stale] : in_force(fleet)) {
    if (is_stale) continue;
    if (!lacking.empty()) {
      findings.push_back(
          {Level::kWarning, "orders_differ",
           fmt::format("Order {} ({}) is not in force at {}. The relays are cut off from each "
                       "other.",
                       orders::id_text(*order), as_text(orders::describe_action(*order)),
                       as_text(first_of({lacking.begin(), lacking.end()})))});
    }
    if (others.empty()) continue;
    findings.push_back(
        {Level::kWarning, "order_not_obeyed",
         fmt::format(
             "Order {} ({}) is not known to be obeyed by {}: {}.{}", orders::id_text(*order),
             as_text(orders::describe_action(*order)), counted(others.size(), "robot"),
             first_of(others),
             orders::holds(*order) ? "" : " A robot that is too old to obey it gets no plans.")});
  }
  for (const auto& [id, robots] : foreign_orders(fleet)) {
    findings.push_back(
        {Level::kWarning, "orders_differ",
         fmt::format("Order {0}, which no relay here has, binds {1}: {2}. If it is from another "
                     "cluster, end it with `leash order lift {0} --force`.",
                     as_text(id), counted(robots.size(), "robot"), first_of(robots))});
  }
  return findings;
}

void compare_orders(std::vector<SiteSums>& sites) {
  struct Spread {
    std::string action;
    std::set<std::string> sites;
  };
  std::map<std::string, Spread> regional;
  for (const SiteSums& site : sites) {
    for (const RelayState& relay : site.fleet->states.relays()) {
      for (const wire::Order& order : relay.orders()) {
        if (!order.regional()) continue;
        Spread& spread = regional[orders::id_text(order)];
        spread.action = as_text(orders::describe_action(order));
        spread.sites.insert(site.name);
      }
    }
  }
  for (SiteSums& site : std::views::filter(sites, knows_its_orders)) {
    for (const auto& [id, spread] : regional) {
      if (spread.sites.contains(site.name)) continue;
      site.monitor->add(
          {Level::kFault, "orders_differ",
           fmt::format("Order {0} ({1}) is for the whole region, and is in force at {2}, but not "
                       "here. Run `leash order repeat {0}`, or `leash order lift {0}`.",
                       id, spread.action, first_of({spread.sites.begin(), spread.sites.end()}))});
    }
  }
}

}  // namespace leash::ops
