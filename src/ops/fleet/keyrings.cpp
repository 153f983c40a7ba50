#include "ops/fleet/keyrings.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace leash::ops {

void KeyringMemory::see(States& states) {
  std::map<std::string, std::set<std::string>> in_use;  // By zone.
  for (const RelayState& relay : states.relays())
    in_use[relay.zone()].insert(relay.keyring_digest());
  auto before = std::exchange(relays_, {});
  for (const RelayState& relay : states.relays()) {
    Last& last =
        relays_[relay.name()] = {relay.keyring_digest(), relay.zone(), in_use[relay.zone()]};
    last.others.erase(last.digest);
  }
  for (SilentRelay& relay : *states.mutable_silent()) {
    const Last& last = relays_[relay.name()] = std::move(before[relay.name()]);
    if (std::ranges::any_of(last.others,
                            [&](auto& digest) { return in_use[last.zone].contains(digest); })) {
      relay.set_keyring_digest(last.digest);
      relay.set_zone(last.zone);
    }
  }
}

std::vector<Finding> judge_keyrings(const States& states) {
  std::map<std::string_view, std::map<std::string_view, std::vector<std::string_view>>> zones;
  for (const RelayState& relay : states.relays())
    zones[relay.zone()][relay.keyring_digest()].push_back(relay.name());
  for (const SilentRelay& relay : states.silent()) {
    if (!relay.keyring_digest().empty())
      zones[relay.zone()][relay.keyring_digest()].push_back(relay.name());
  }
  std::vector<Finding> findings;
  for (const auto& by_digest : std::views::values(zones)) {
    if (by_digest.size() < 2) continue;
    std::vector<std::string> groups;
    groups.reserve(by_digest.size());
    for (const auto& [digest, names] : by_digest)
      groups.push_back(fmt::format("{} on {}", as_text(digest), some_of(names)));
    findings.push_back(
        {Level::kWarning, "keyrings_differ",
         fmt::format("The relays' keyrings differ, so a revoked key may still work: {}.",
                     fmt::join(groups, "; "))});
  }
  return findings;
}

}  // namespace leash::ops
