// An estate is one vendor's customers, whose sites have robots and no relays. Hubs serve them all.
//
// A hub holds the estate's keyring beside its own. Each site's secret derives from the estate's,
// and each key from its site's secret, so a new site needs no change on the hubs. Customers hold
// only keys.
//
// A hub's thief can make any of those keys, and so could fetch whatever was sent to replace one.
// So the estate's secrets form a series, from a root that no hub holds, and each key comes with
// spares under the next ones (journal/estate-keys.md).
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "keys/keys.h"

namespace leash::io {

inline constexpr std::size_t kSpares = 32;

// Of a node whose key is an estate's: what comes before the slash, or else wire::kEstate.
std::string site_in(std::string_view name);
inline bool is_customers(const std::string& site) { return !site.empty() && site != wire::kEstate; }
// The entry of Keyring::nodes that revokes a whole site.
inline std::string site_entry(const std::string& site) { return site + "/"; }
// A customer has only robots and operators, and the vendor only hubs and operators.
Result<> check_of_estate(const wire::Identity& identity);

// For a customer's site. For any other, it is the secret that was given.
Secret site_secret(const Secret& secret, const std::string& site);
// One for each of the estate's, oldest first.
std::vector<Secret> site_secrets(const Keyring& estate, const std::string& site);

// The first is number 0.
Secret nth_secret(const Secret& root, std::size_t number);
// The kSpares that follow the keyring's newest. Refuses another estate's root.
Result<std::vector<Secret>> later_secrets(const Secret& root, const Keyring& estate);
void add_spares(NodeKey& key, const std::vector<Secret>& later);

}  // namespace leash::io
