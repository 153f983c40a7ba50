#include "ops/fleet/obedience.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <utility>

#include "log/hindrance.h"
#include "orders/order.h"

namespace leash::ops {
namespace {

// By id and site, since one customer can copy the id of another's order.
using ById = std::map<std::pair<std::string, std::string>, InForce>;

ById::key_type key_of(const wire::Order& order) {
  return {orders::id_text(order), order.robots().site()};
}

// Null if no order for that robot has that id. Its own site's comes first.
InForce* find_order(const std::string& id, const std::string& robot, ById& by_id) {
  InForce* found = nullptr;
  for (auto at = by_id.lower_bound({id, ""}); at != by_id.end() && at->first.first == id; ++at) {
    if (robot.starts_with(at->first.second + '/')) return &at->second;
    if (orders::selects(*at->second.order, robot)) found = &at->second;
  }
  return found;
}

// A relay that lacks the order knows only which of its robots obey it, and a robot that fell silent
// before the order has said nothing of it. Either may be anywhere.
void add_unasked_robots(const Overview& fleet, InForce& one) {
  const std::string id = orders::id_text(*one.order);
  for (const auto& [name, robot] : fleet.registry.robots()) {
    const RobotState& state = robot.state;
    if (state.has_sign_off() || (is_heard(state) && !one.lacking.contains(robot.relay))) continue;
    if (one.spares_customers &&
        (!customer_of(state.name()).empty() || one.spared.contains(robot.relay)))
      continue;
    if (orders::selects(*one.order, name) &&
        std::ranges::count(state.obeys(), id) + std::ranges::count(state.disobeys(), id) == 0) {
      one.others.push_back(as_text(name));
    }
  }
}

void spare_other_zones(const Overview& fleet, const std::string& zone, InForce& one) {
  for (const RelayState& hub : fleet.states.relays()) {
    if (hub.zone() == zone) continue;
    one.spared.insert(hub.name());
    one.lacking.erase(hub.name());
  }
}

// Its commands are at rest, and its wheels are not.
bool rolls_on(const RobotState& robot) {
  const int hindrance = robot.telemetry().hindrance();
  return (log::is_base_fault(hindrance) || hindrance == log::Hindrance::BASE_ASTRAY) &&
         robot.rates().metres_per_s() == 0 && robot.rates().measured_m_s() > 0;
}

// One that is too old, or keeps no clips, takes the order and says nothing of a recording.
void count_recorder(const RobotState& robot, InForce& one) {
  const wire::Telemetry& telemetry = robot.telemetry();
  const auto own = std::ranges::find(telemetry.recordings(),
                                     static_cast<std::uint64_t>(orders::id_of(*one.order)),
                                     &wire::Recording::order);
  if (telemetry.recordings().empty()) return one.others.push_back(as_text(robot.name()));
  ++one.obeying;
  Recorders& all = one.recorders;
  // Telemetry comes up to a second after the robot has taken the order, or entered its area.
  if (own == telemetry.recordings().end()) {
    all.mb_left += one.order->record_mb();
    all.longest_s = INFINITY;
    return;
  }
  if (own->bytes_left() == 0) return void(++all.ended);
  const auto left = static_cast<double>(own->bytes_left());
  all.waiting += own->waits() ? 1 : 0;
  all.mb_left += left / 1e6;
  const double frame_s = telemetry.frame_period_ms() / 1e3;
  all.longest_s = std::max<double>(
      all.longest_s, own->frame_bytes() == 0 ? INFINITY : frame_s * left / own->frame_bytes());
}

void count_robot(const RobotState& robot, ById& by_id) {
  std::vector<InForce*> binding;
  for (const std::string& id : robot.obeys()) {
    if (InForce* one = find_order(id, robot.name(), by_id)) binding.push_back(one);
  }
  for (InForce* one : binding) {
    const wire::Order* followed = one->order;
    for (const InForce* other : binding) {
      if (orders::overrides(*other->order, *followed)) followed = other->order;
    }
    if (followed != one->order) {
      ++one->overridden;
      one->overriders.insert(orders::id_text(*followed));
    } else if (orders::records(*one->order)) {
      count_recorder(robot, *one);
    } else if (orders::holds(*one->order) && rolls_on(robot)) {
      one->others.push_back(as_text(robot.name()));
    } else {
      ++one->obeying;
      if (orders::has_area(*one->order) && robot.has_telemetry() && !has_place(robot))
        ++one->unplaced;
    }
  }
  for (const std::string& id : robot.disobeys()) {
    if (InForce* one = find_order(id, robot.name(), by_id))
      one->others.push_back(as_text(robot.name()));
  }
}

// A watcher remembers the robots of a relay that it has seen die.
std::set<std::string> uncounted_relays(const Overview& fleet) {
  std::set<std::string> names;
  for (const std::string_view name : fleet.unseen) names.insert(as_text(name));
  for (const SilentRelay& relay : fleet.states.silent()) {
    if (!relay.has_answered()) names.insert(as_text(relay.name()));
  }
  return names;
}

bool fits_a_robot(const std::string& pattern, const Overview& fleet) {
  return std::ranges::any_of(std::views::keys(fleet.registry.robots()),
                             [&](const std::string& name) { return orders::fits(pattern, name); });
}

// A site's joining hold has no date, and is as new as the site.
std::vector<InForce> oldest_first(ById& by_id) {
  std::vector<InForce> all;
  for (InForce& one : std::views::values(by_id)) all.push_back(std::move(one));
  std::ranges::stable_sort(all, {}, [](const InForce& one) {
    return orders::unix_ms_of(one.order->given()).value_or(INT64_MAX);
  });
  return all;
}

std::string name_at(const std::string& site, const std::string& node) { return site + "/" + node; }

void add_sites_counts(const std::string& site, const InForce& there, InForce& all) {
  all.obeying += there.obeying;
  all.unplaced += there.unplaced;
  all.recorders.ended += there.recorders.ended;
  all.recorders.waiting += there.recorders.waiting;
  all.recorders.mb_left += there.recorders.mb_left;
  all.recorders.longest_s = std::max(all.recorders.longest_s, there.recorders.longest_s);
  all.overridden += there.overridden;
  all.overriders.insert(there.overriders.begin(), there.overriders.end());
  for (const std::string& robot : there.others) all.others.push_back(name_at(site, robot));
  if (there.is_stale) return;
  for (const std::string& relay : there.uncounted) all.uncounted.insert(name_at(site, relay));
  all.is_stale = false;
  all.sites.insert(site);
}

bool is_meant_for(const SiteSums& site, const InForce& one) {
  const std::string& name = one.order->robots().site();
  return name.empty() || name == site.name || one.sites.contains(site.name);
}

// `is_counted`: the site's robots are in the counts, as they were last heard.
void add_site_without_it(const SiteSums& site, bool is_counted, InForce& one) {
  const bool knows = knows_its_orders(site);
  (knows ? one.lacking : one.unknown_at).insert(site.name);
  if (!knows) one.uncounted.insert(site.name);
  if (is_counted || !one.order->regional()) return;
  for (const auto& [name, robot] : site.fleet->registry.robots()) {
    if (!robot.state.has_sign_off() && orders::selects(*one.order, name))
      one.others.push_back(name_at(site.name, as_text(name)));
  }
}

}  // namespace

std::vector<InForce> in_force(const Overview& fleet) {
  ById by_id;
  std::set<std::string> steering;
  for (const RelayState& relay : fleet.states.relays()) {
    if (!relay.catching_up() && relay.up_ms() > kCatchesUpWithinMs) steering.insert(relay.name());
  }
  for (const RelayState& relay : fleet.states.relays()) {
    for (std::uint32_t place = 0; const wire::Order& order : relay.orders()) {
      InForce& one = by_id[key_of(order)];
      one.spares_customers = place++ < relay.orders_of_zone();
      if (std::exchange(one.order, &order) == nullptr) {
        one.lacking = steering;
        if (one.spares_customers && !order.regional()) spare_other_zones(fleet, relay.zone(), one);
      }
      one.lacking.erase(relay.name());
    }
  }
  for (const wire::Order& order : fleet.states.last_orders())
    by_id.try_emplace(key_of(order), InForce{.order = &order, .is_stale = true});
  for (const auto& [name, robot] : fleet.registry.robots()) {
    if (!robot.state.has_sign_off()) count_robot(robot.state, by_id);
  }
  for (InForce& one : std::views::values(by_id)) {
    add_unasked_robots(fleet, one);
    if (!one.is_stale) one.uncounted = uncounted_relays(fleet);
    // Another site may have the robots that a region's order names.
    if (one.order->regional()) continue;
    for (const std::string& pattern : one.order->robots().names()) {
      // A customer's robots may be in another zone.
      if (pattern == name_at(one.order->robots().site(), "*")) continue;
      if (!fits_a_robot(pattern, fleet)) one.unmatched.insert(as_text(pattern));
    }
  }
  return oldest_first(by_id);
}

std::vector<InForce> in_force(const std::vector<SiteSums>& sites) {
  ById by_id;
  std::set<std::pair<ById::key_type, std::string_view>> counted;
  for (const SiteSums& site : sites) {
    for (const InForce& there : in_force(*site.fleet)) {
      const ById::key_type id = key_of(*there.order);
      InForce& one =
          by_id.try_emplace(id, InForce{.order = there.order, .is_stale = true}).first->second;
      add_sites_counts(site.name, there, one);
      counted.emplace(id, site.name);
    }
  }
  for (auto& [id, one] : by_id) {
    for (const SiteSums& site : sites) {
      if (!one.sites.contains(site.name) && is_meant_for(site, one))
        add_site_without_it(site, counted.contains({id, site.name}), one);
    }
    for (const std::string& pattern : one.order->robots().names()) {
      const auto has_one = [&, &one = one](const SiteSums& site) {
        return is_meant_for(site, one) && fits_a_robot(pattern, *site.fleet);
      };
      if (std::ranges::none_of(sites, has_one)) one.unmatched.insert(as_text(pattern));
    }
  }
  return oldest_first(by_id);
}

bool knows_its_orders(const SiteSums& site) {
  return !std::ranges::all_of(site.fleet->states.relays(), &RelayState::catching_up);
}

}  // namespace leash::ops
