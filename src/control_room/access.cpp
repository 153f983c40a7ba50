#include "control_room/access.h"

#include <algorithm>

#include "base/try.h"
#include "io/net/address.h"
#include "keys/key_files.h"

namespace leash::control_room {

Result<Access> access_of(const Operator& caller) {
  const io::NodeKey key = TRY(io::read_key(caller.key_file));
  if (key.claim.identity.role != wire::Role::kOperator) {
    return fail("{} is a {}'s key; issue one with --role operator", caller.key_file.string(),
                io::to_string(key.claim.identity.role));
  }
  for (const std::string& relay : caller.relays) TRY(io::split_address(relay));
  orders::Seeds seeds;
  for (const wire::Site& site : key.sites()) seeds[site.name] = site.relays;
  if (seeds.empty() && caller.relays.empty()) {
    return fail("give the address of a relay, such as --relay 10.0.0.7:7300");
  }
  if (seeds.empty()) seeds[""] = caller.relays;
  for (const std::string& relay : caller.relays) {
    const auto has_it = [&](const auto& site) {
      return std::ranges::count(site.second, relay) > 0;
    };
    if (caller.insists_on_relays && std::ranges::none_of(seeds, has_it)) {
      return fail(
          "{} has its sites' own addresses, and {} is none of them; choose a key with --key",
          caller.key_file.string(), relay);
    }
  }
  return Access{key, seeds};
}

}  // namespace leash::control_room
