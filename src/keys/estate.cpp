#include "keys/estate.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/try.h"

namespace leash::io {

std::string site_in(std::string_view name) {
  const std::size_t slash = name.find('/');
  // An empty site would pass for a key of no estate.
  return slash == name.npos || slash == 0 ? wire::kEstate : std::string(name.substr(0, slash));
}

Result<> check_of_estate(const wire::Identity& identity) {
  using enum wire::Role;
  const std::string_view name = identity.name;
  const bool has_site = name.find('/') != name.npos;
  if (has_site) {
    TRY(check_site_name(name.substr(0, name.find('/'))));
    if (std::ranges::count(name, '/') > 1 || name.ends_with('/'))
      return fail("name a customer's robot or operator like SITE/NAME");
  }
  if (identity.site == site_in(name) &&
      (identity.role == kOperator || identity.role == (has_site ? kRobot : kRelay))) {
    return {};
  }
  return fail(
      "an estate's keys are for robots, which are named like SITE/ROBOT, and for operators. A "
      "server's key comes from the hubs' own keyring");
}

Secret site_secret(const Secret& secret, const std::string& site) {
  return is_customers(site) ? keyed_hash(secret, "leash site " + site) : secret;
}

std::vector<Secret> site_secrets(const Keyring& estate, const std::string& site) {
  std::vector<Secret> secrets = estate.secrets;
  for (Secret& secret : secrets) secret = site_secret(secret, site);
  return secrets;
}

Secret nth_secret(const Secret& root, std::size_t number) {
  return keyed_hash(root, fmt::format("leash estate secret {}", number));
}

Result<std::vector<Secret>> later_secrets(const Secret& root, const Keyring& estate) {
  const std::size_t newest = secret_ids_ever(estate).size() - 1;
  if (nth_secret(root, newest) != estate.secrets.back()) return fail("it is another estate's root");
  std::vector<Secret> later;
  while (later.size() < kSpares) later.push_back(nth_secret(root, newest + 1 + later.size()));
  return later;
}

void add_spares(NodeKey& key, const std::vector<Secret>& later) {
  for (const Secret& secret : later) {
    const NodeKey spare = derive_key(secret, key.claim.identity);
    key.spares.push_back({spare.claim.secret_id, spare.key});
  }
}

}  // namespace leash::io
