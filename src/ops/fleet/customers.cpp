#include "ops/fleet/customers.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "ops/fleet/verdict.h"

namespace leash::ops {

std::vector<Customer> customers_of(const Overview& fleet) {
  // Elsewhere a robot's name may have a slash, and mean nothing by it.
  if (!std::ranges::any_of(fleet.states.relays(), is_hub)) return {};
  std::map<std::string_view, Customer> by_site;
  for (const auto& [name, robot] : fleet.registry.robots()) {
    by_site[customer_of(name)].robots += robot.state.has_sign_off() ? 0 : 1;
  }
  for (const Trouble& trouble : fleet.troubles) {
    Customer& customer = by_site[customer_of(trouble.robot->name())];
    customer.troubles.push_back(&trouble);
    customer.out_of_work += is_kept_from_work(&trouble) ? 1 : 0;
  }
  by_site.erase("");
  std::vector<Customer> customers;
  for (auto& [site, customer] : by_site) customers.emplace_back(std::move(customer)).site = site;
  std::ranges::stable_sort(customers, std::greater(), [](const Customer& one) {
    const std::size_t at_work = one.robots - std::min(one.robots, one.out_of_work);
    return std::tuple(one.out_of_work, !one.troubles.empty(), -static_cast<std::int64_t>(at_work));
  });
  return customers;
}

std::map<std::string, RelayState> accounts_in(const RelayState& hub) {
  RelayState bare;
  bare.set_name(hub.name());
  bare.set_boot(hub.boot());
  bare.set_up_ms(hub.up_ms());
  bare.set_just_woke(hub.just_woke());
  bare.set_catching_up(hub.catching_up());
  bare.set_max_wait_ms(hub.max_wait_ms());
  std::map<std::string, RelayState> accounts;
  const auto account_of = [&](const auto& robot) {
    return &accounts.try_emplace(std::string(customer_of(robot.name())), bare).first->second;
  };
  for (const RobotState& robot : hub.robots()) *account_of(robot)->add_robots() = robot;
  for (const RobotState& robot : hub.signed_off()) *account_of(robot)->add_signed_off() = robot;
  for (const RobotState& robot : hub.missing().robots())
    *account_of(robot)->mutable_missing()->add_robots() = robot;
  for (const auto& robot : hub.unlinked()) *account_of(robot)->add_unlinked() = robot;
  accounts[""] = bare;
  return accounts;
}

}  // namespace leash::ops
