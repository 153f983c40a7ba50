// How a relay keeps operators' orders.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "wire/orders.pb.h"

namespace leash::relay {

// Whose word a relay needs before it steers.
enum class CatchUp : std::uint8_t {
  kMembers,  // The other relays', at a site that gives orders.
  // The same at any site, so that a restored relay also learns of withdrawn keys first. It is off
  // by default, since a relay that starts while another is dead would stand even where nobody gives
  // orders. Turn it on where a revoked robot is worse than a standing fleet (journal/quorum.md).
  kRelays,
  // Or else that of robots and servers, so a site starts with a dead relay. It is off by default,
  // since those may have missed a hold too. Turn it on where a standing fleet is worse than that.
  kAnyone,
  kAlone,  // There are no others, whatever it remembers.
};

struct OrderOptions {
  CatchUp catch_up = CatchUp::kMembers;
  std::vector<std::string> retired;   // Relays that are gone for good, by name or as in `relays`.
  bool lists_operator = false;        // Its keyring does, so its site gives orders.
  bool keyring_lists_relays = false;  // In place of `relays`. It lists them all, for outsiders.
  wire::Kept kept;                    // What its disk held at the start.
  // It must not wait. Relay::on_orders_saved() answers it, or a later one. By default, never.
  std::function<void(const wire::Kept&, std::uint64_t digest)> save = [](auto&&...) {};
  // Proves to the site's relays that an edition is a relay's.
  std::function<std::string(const std::string& edition)> seal = [](auto&&) { return ""; };
  std::function<bool(const wire::SealedEdition&)> is_genuine = [](auto&&) { return true; };
  // The key that has warranted an order for this site, as Network::key_at() names it. Empty: none.
  std::function<std::string(const wire::Order&)> warrantor = [](auto&&) { return ""; };
};

// As above, for a hub's customers.
struct EstateOrderOptions {
  wire::Kept kept;
  // Relay::on_estate_orders_saved() answers it, and again for as long as the disk fails.
  std::function<void(const wire::Kept&, std::uint64_t version)> save = [](auto&&...) {};
  std::function<std::string(const std::string& edition)> seal = [](auto&&) { return ""; };
  std::function<bool(const wire::SealedEdition&)> is_genuine = [](auto&&) { return true; };
};

}  // namespace leash::relay
