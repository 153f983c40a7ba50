#include "relay/orders/confirmation.h"

#include <fmt/format.h>

#include <algorithm>

namespace leash::relay {
namespace {

using Holder = wire::OrderReport::Holder;

std::string obstacle_among(const std::map<std::string, Vote>& members) {
  std::vector<std::string> unready;
  std::vector<std::string> lacking;
  std::size_t most_lacking = (members.size() - 1) / 2;
  bool any_two_will_do = members.size() <= 3;
  bool all_have_promised = true;
  for (const auto& [name, vote] : members) {
    if (vote.must_hear == 0 && vote.state != Holder::UNHEARD) unready.push_back(name);
    all_have_promised &= vote.must_hear > 0;
    any_two_will_do &= vote.must_hear >= members.size() - 1;
    if (vote.state == Holder::SAVED) continue;
    lacking.push_back(name);
    most_lacking = std::min<std::size_t>(most_lacking, std::max(vote.must_hear, 1U) - 1);
  }
  if (!unready.empty()) {
    return fmt::format(
        "it confirms nothing, since [{}] would steer through an order after losing a disk. Copy "
        "there a keyring that lists an operator, and list the other relays in `relays` there, each "
        "by its own address",
        fmt::join(unready, ", "));
  }
  if (all_have_promised && (any_two_will_do || lacking.size() <= most_lacking)) return {};
  return fmt::format(
      "it counts no copy as saved until more of [{}] have one. Start them, or name them in "
      "`retired` if they are gone for good",
      fmt::join(lacking, ", "));
}

}  // namespace

Confirmation confirm(const std::map<std::string, Vote>& members) {
  Confirmation confirmation{.obstacle = obstacle_among(members)};
  const Holder::State best = confirmation.obstacle.empty() ? Holder::SAVED : Holder::UNSAVED;
  for (const auto& [name, vote] : members) {
    Holder& holder = confirmation.holders.emplace_back();
    holder.set_name(name);
    holder.set_state(std::min(vote.state, best));
    holder.set_address(vote.address);
  }
  return confirmation;
}

}  // namespace leash::relay
