#include "ops/poller.h"

#include <algorithm>

#include "ops/http.h"

namespace leash::ops {
namespace {

constexpr Duration kPatience = 700ms;
// The first round may be the only one. Later ones must not wait for a name server.
constexpr Duration kFirstLookupPatience = 15s;
constexpr Duration kLookupPatience = 100ms;
constexpr std::size_t kMostRelays = 1000;
constexpr int kRoundsMissed = kRelayMissedFor / 1s;

std::string_view address_of(const RelayState& relay) {
  const auto own = std::ranges::find(relay.directory(), relay.name(), &wire::RelayAddress::name);
  return own == relay.directory().end() ? "" : std::string_view(own->address());
}

// One relay may answer at two addresses, and two may have one name.
bool same_process(const RelayState& a, const RelayState& b) {
  return a.name() == b.name() && a.boot() == b.boot() && address_of(a) == address_of(b);
}

}  // namespace

Poll Poller::ask() {
  Poll round;
  heard_.clear();
  std::set<std::string> asked;
  const auto not_yet_asked = [&](bool first) {
    std::vector<std::string> addresses;
    for (const std::string& address : given_.addresses) {
      if (asked.insert(address).second) addresses.push_back(address);
    }
    for (const auto& [name, relay] : learnt_) {
      // One that is silent where it was given may have moved.
      const bool given =
          first && std::ranges::any_of(given_.addresses, [&, &name = name](auto& address) {
            return names_.contains(address) && names_.at(address) == name;
          });
      if (given || heard_.contains(name) || !asked.insert(relay.address).second) continue;
      addresses.push_back(relay.address);
      names_.try_emplace(relay.address, name);
    }
    return addresses;
  };
  ask_at(not_yet_asked(true), round);
  ask_at(not_yet_asked(false), round);  // Those that the first have just named.

  for (auto& [name, relay] : learnt_) ++relay.rounds_unheard;
  std::erase_if(learnt_, [](auto& entry) { return entry.second.rounds_unheard > kRoundsMissed; });
  auto& silent = *round.states.mutable_silent();
  for (SilentRelay& relay : silent) {
    if (std::ranges::count(given_.addresses, relay.name()) > 0)
      relay.set_name(name_at(relay.name()));
    if (ever_heard_.contains(relay.name())) relay.set_has_answered(true);
  }
  if (ever_heard_.size() > kMostRelays) ever_heard_.clear();
  ever_heard_.insert(heard_.begin(), heard_.end());
  std::set<std::string> told = heard_;
  silent.erase(std::remove_if(silent.begin(), silent.end(),
                              [&](auto& relay) { return !told.insert(relay.name()).second; }),
               silent.end());
  auto& relays = *round.states.mutable_relays();
  std::sort(relays.pointer_begin(), relays.pointer_end(),
            [](const RelayState* a, const RelayState* b) { return a->name() < b->name(); });
  round.states.set_gathered(true);
  has_asked_ = true;
  return round;
}

void Poller::ask_at(const std::vector<std::string>& addresses, Poll& round) {
  const auto replies =
      get_every(addresses, given_.site.empty() ? "/state" : "/state?" + given_.site, kPatience,
                has_asked_ ? kLookupPatience : kFirstLookupPatience);
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    const std::string& address = addresses[i];
    bool answered = false;
    // A name may stand for several relays.
    for (std::size_t n = 0; replies[i] && n < replies[i]->size(); ++n) {
      answered |= take(address, replies[i]->at(n), round);
    }
    if (answered) {
      round.answered.push_back(address);
      continue;
    }
    const std::string why = replies[i] ? "it is not a relay" : replies[i].error().message;
    SilentRelay& silent = *round.states.add_silent();
    silent.set_name(names_.contains(address) ? names_[address] : address);
    silent.set_why(fmt::format("{}: {}", address, why));
  }
}

bool Poller::take(const std::string& address, const std::string& reply, Poll& round) {
  States states;
  if (!states.ParseFromString(reply) || (!states.gathered() && states.relays_size() != 1)) {
    return false;
  }
  for (const std::string& site : states.sites()) round.sites.emplace(address, site);
  round.from_region |= !states.sites().empty();
  if (!states.relays().empty() && states.relays(0).has_site()) {
    round.sites.emplace(address, states.relays(0).site().name());
  }
  round.states.mutable_silent()->MergeFrom(states.silent());
  round.states.mutable_missing()->MergeFrom(states.missing());
  // Two watchers remember the same calls.
  if (round.states.outcomes().empty()) *round.states.mutable_outcomes() = states.outcomes();
  if (!states.gathered()) {
    names_[address] = states.relays(0).name();
    if (given_.follow) learn_from(states.relays(0));
  }
  for (RelayState& relay : *states.mutable_relays()) {
    heard_.insert(relay.name());
    const auto is_same = [&](const RelayState& other) { return same_process(relay, other); };
    if (std::ranges::none_of(round.states.relays(), is_same)) {
      *round.states.add_relays() = std::move(relay);
    }
  }
  return true;
}

std::string Poller::name_at(const std::string& address) const {
  const std::vector<std::string> its = known_addresses(address);
  for (const auto& [name, relay] : learnt_) {
    const std::vector<std::string> others = known_addresses(relay.address);
    if (relay.address == address || std::ranges::find_first_of(its, others) != its.end())
      return name;
  }
  return address;
}

void Poller::learn_from(const RelayState& relay) {
  for (const wire::RelayAddress& other : relay.directory()) {
    if (learnt_.size() < kMostRelays || learnt_.contains(other.name())) {
      learnt_[other.name()] = {other.address()};
    }
  }
  for (const LostRelay& lost : relay.lost()) {
    if (learnt_.size() == kMostRelays) break;
    learnt_.try_emplace(lost.relay().name(),
                        Learnt{lost.relay().address(), static_cast<int>(lost.silent_ms() / 1000)});
  }
}

}  // namespace leash::ops
