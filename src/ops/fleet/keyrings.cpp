#include "ops/fleet/keyrings.h"

#include <algorithm>
#include <utility>

namespace leash::ops {

void KeyringMemory::see(States& states) {
  std::set<std::string> in_use;
  for (const RelayState& relay : states.relays()) in_use.insert(relay.keyring_digest());
  auto before = std::exchange(relays_, {});
  for (const RelayState& relay : states.relays()) {
    Last& last = relays_[relay.name()] = {relay.keyring_digest(), in_use};
    last.others.erase(last.digest);
  }
  for (SilentRelay& relay : *states.mutable_silent()) {
    const Last& last = relays_[relay.name()] = std::move(before[relay.name()]);
    if (std::ranges::any_of(last.others, [&](auto& digest) { return in_use.contains(digest); })) {
      relay.set_keyring_digest(last.digest);
    }
  }
}

}  // namespace leash::ops
