#include "ops/fleet/orders.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>

#include "ops/fleet/obedience.h"
#include "orders/order.h"

namespace leash::ops {
namespace {

constexpr int kDisobedientNamed = 10;

std::string first_of(const auto& names) {
  return fmt::format("{}{}", fmt::join(std::views::take(names, kDisobedientNamed), ", "),
                     names.size() > kDisobedientNamed ? " and more" : "");
}

bool has_ended(const InForce& one) { return one.obeying > 0 && one.recorders.ended == one.obeying; }

std::string recording_in_words(const InForce& one) {
  if (has_ended(one)) return "Those have spent their budgets, so their recording has ENDED.";
  const Recorders& all = one.recorders;
  std::string words = fmt::format("Up to {:.0f} MB are left", std::ceil(all.mb_left));
  if (std::isfinite(all.longest_s))
    words += fmt::format(", so it ends after about {} more of work", rough_time(all.longest_s));
  if (all.ended > 0) words += fmt::format(". It has ended on {}", counted(all.ended, "robot"));
  if (all.waiting == 0) return words + '.';
  return fmt::format(
      "{}. It is PAUSED on {}, until clips are archived or moved away, or the disk has room.",
      words, counted(all.waiting, "robot"));
}

std::string count_in_words(const InForce& one) {
  const std::size_t bound = one.obeying + one.others.size();
  std::vector<std::string> parts;
  if (bound > 0) parts.push_back(fmt::format("{} of {} robots obey.", one.obeying, bound));
  if (orders::records(*one.order) && one.obeying > 0) parts.push_back(recording_in_words(one));
  if (one.overridden > 0) {
    parts.push_back(fmt::format("It is overridden by {} for {}.", first_of(one.overriders),
                                counted(one.overridden, bound > 0 ? "more robot" : "robot")));
  }
  if (parts.empty()) parts.emplace_back("It binds none of the robots that are known here.");
  if (one.unplaced > 0) {
    parts.push_back(fmt::format("For want of a position, it binds {} anywhere.",
                                counted(one.unplaced, "robot")));
  }
  if (!one.unmatched.empty()) parts.push_back("No robot fits " + first_of(one.unmatched) + ".");
  if (!one.uncounted.empty())
    parts.push_back("Robots at " + first_of(one.uncounted) +
                    " may not be counted, and MAY NOT OBEY.");
  if (one.is_stale) parts.emplace_back("That is as last heard.");
  return fmt::to_string(fmt::join(parts, " "));
}

const char* standing_of(const InForce& one) {
  if (!one.others.empty()) return "not_obeyed";
  if (one.is_stale || !one.uncounted.empty() || !one.unmatched.empty()) return "unknown";
  if (one.obeying > 0) return has_ended(one) ? "ended" : "obeyed";
  return one.overridden > 0 ? "overridden" : "binds_none";
}

Json json_of(const InForce& one) {
  const wire::Order& order = *one.order;
  const std::optional<std::int64_t> unix_ms = orders::unix_ms_of(order.given());
  return {{"id", orders::id_text(order)},
          {"verb", orders::verb_of(order)},
          {"what", as_text(orders::describe_action(order))},
          {"whom", as_text(orders::describe_robots(order))},
          {"site", as_text(order.robots().site())},
          {"by", as_text(orders::giver_of(order))},
          {"why", as_text(order.given().why())},
          {"unix_s", unix_ms ? Json(*unix_ms / 1000) : Json()},
          {"area", order.robots().area()},
          {"standing", standing_of(one)},
          {"words", count_in_words(one)},
          {"obeying", one.obeying},
          {"not_obeying", one.others.size()},
          {"not_obeying_robots", one.others},
          {"overridden", one.overridden},
          {"stale", one.is_stale}};
}

// By id, the robots that obey each order which no relay has.
std::map<std::string, std::vector<std::string>> foreign_orders(const Overview& fleet) {
  std::map<std::string, std::vector<std::string>> robots;
  for (const auto& [name, robot] : fleet.registry.robots()) {
    if (robot.state.has_sign_off() || !is_heard(robot.state)) continue;
    for (const std::string& id : robot.state.obeys()) robots[id].push_back(as_text(name));
  }
  for (const RelayState& relay : fleet.states.relays()) {
    for (const wire::Order& order : relay.orders()) {
      const auto found = robots.find(orders::id_text(order));
      if (found == robots.end()) continue;
      std::erase_if(found->second, std::bind_front(orders::selects, std::cref(order)));
      if (found->second.empty()) robots.erase(found);
    }
  }
  return robots;
}

}  // namespace

void add_orders(const relay::OrdersView& orders, RelayState& state) {
  state.mutable_orders()->Add(orders.in_force.begin(), orders.in_force.end());
  state.set_orders_of_zone(orders.of_zone);
  state.set_catching_up(orders.catching_up);
  state.mutable_awaited()->Add(orders.awaited.begin(), orders.awaited.end());
  state.set_orders_unsaved(orders.disk_trouble);
  state.mutable_unlinked()->Add(orders.unlinked.begin(), orders.unlinked.end());
}

Json orders_json(const Overview& fleet) {
  Json list = Json::array();
  for (const InForce& one : in_force(fleet)) list.push_back(json_of(one));
  return list;
}

Json orders_json(const Region& region) {
  Json list = Json::array();
  for (const InForce& one : in_force(region.sites())) {
    Json& order = list.emplace_back(json_of(one));
    order["in_force_at"] = one.sites;
    auto& whom = order["whom"].get_ref<std::string&>();
    if (!one.lacking.empty()) whom += ", but NOT at " + first_of(one.lacking);
    if (!one.unknown_at.empty()) whom += " (not known at " + first_of(one.unknown_at) + ")";
  }
  return list;
}

std::string orders_text(const Json& orders) {
  std::string text;
  for (const Json& order : orders) {
    const auto word = [&](const char* key) { return order[key].get<std::string>(); };
    text += fmt::format("Order     {}  {}: {}. By {}: {}. {}\n", word("id"), word("what"),
                        word("whom"), word("by"), word("why"), word("words"));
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
  for (const InForce& one : in_force(fleet)) {
    if (one.is_stale) continue;
    const wire::Order* order = one.order;
    if (!one.lacking.empty()) {
      findings.push_back(
          {Level::kWarning, "orders_differ",
           fmt::format("Order {} ({}) is not in force at {}. The relays are cut off from each "
                       "other.",
                       orders::id_text(*order), as_text(orders::describe_action(*order)),
                       as_text(first_of(one.lacking)))});
    }
    if (one.others.empty()) continue;
    findings.push_back(
        {Level::kWarning, "order_not_obeyed",
         fmt::format("Order {} ({}) is not known to be obeyed by {}: {}.{}",
                     orders::id_text(*order), as_text(orders::describe_action(*order)),
                     counted(one.others.size(), "robot"), first_of(one.others),
                     orders::holds(*order) ? ""
                     : orders::records(*order)
                         ? " A robot that is too old, or keeps no clips, drives on."
                         : " A robot that is too old to obey it gets no plans.")});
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

std::vector<Finding> judge_names_in_orders(const std::vector<SiteSums>& sites) {
  std::vector<Finding> findings;
  const bool alone = sites.size() == 1 && sites[0].name.empty();
  for (const InForce& one : alone ? in_force(*sites[0].fleet) : in_force(sites)) {
    if (one.unmatched.empty() || one.is_stale || !one.uncounted.empty()) continue;
    findings.push_back(
        {Level::kWarning, "order_fits_no_robot",
         fmt::format(
             "Order {} ({}) names {}, which fits no robot that is known. If that is a slip, "
             "the robot that was meant is NOT bound.",
             orders::id_text(*one.order), as_text(orders::describe_action(*one.order)),
             first_of(one.unmatched))});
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
                       id, spread.action, first_of(spread.sites))});
    }
  }
}

}  // namespace leash::ops
