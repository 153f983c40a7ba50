// How a relay keeps operators' orders.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "wire/orders.pb.h"

namespace leash::relay {

// Whose word a relay needs before it steers.
enum class CatchUp : std::uint8_t {
  // The other relays', or else that of robots and servers. None, if it finds no trace of any order.
  kAnyone,
  // Only the other relays', so nothing rests on servers' disks. It is off by default, since a relay
  // that starts while all others are down would stand even where no order was ever given. Turn it
  // on where a missed hold is worse than a standing fleet (journal/orders.md).
  kRelays,
  kAlone,  // There are no others, whatever it remembers.
};

struct OrderOptions {
  CatchUp catch_up = CatchUp::kAnyone;
  wire::Kept kept;  // What its disk held at the start.
  // It must not wait. Relay::on_orders_saved() answers it, or a later one. By default, never.
  std::function<void(const wire::Kept&, std::uint64_t digest)> save = [](auto&&...) {};
  // Proves to the site's relays that an edition is a relay's.
  std::function<std::string(const std::string& edition)> seal = [](auto&&) { return ""; };
  std::function<bool(const wire::SealedEdition&)> is_genuine = [](auto&&) { return true; };
};

}  // namespace leash::relay
