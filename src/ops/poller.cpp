#include "ops/poller.h"

#include <algorithm>

#include "ops/names.h"

namespace leash::ops {
namespace {

constexpr Duration kPatience = 700ms;
// The first round may be the only one. Later ones must not wait for a name server.
constexpr Duration kFirstLookupPatience = 15s;
constexpr Duration kLookupPatience = 100ms;
constexpr std::size_t kMostRelays = 1000;
// Watchers that ask each other would pass a state round for ever.
constexpr std::uint32_t kOldestMs = 6000;
constexpr int kRoundsMissed = kRelayMissedFor / 1s;

std::string_view address_of(const RelayState& relay) {
  const auto own = std::ranges::find(relay.directory(), relay.name(), &wire::RelayAddress::name);
  return own == relay.directory().end() ? "" : std::string_view(own->address());
}

// One relay may answer at two addresses, and two may have one name.
bool same_process(const RelayState& a, const RelayState& b) {
  return a.name() == b.name() && a.boot() == b.boot() && address_of(a) == address_of(b);
}

bool is_same_place(const std::string& one, const std::string& other) {
  if (one == other) return true;
  const std::vector<std::string> its = known_addresses(one);
  return std::ranges::find_first_of(its, known_addresses(other)) != its.end();
}

// An `http` on every interface, or on another machine's loopback, gives only a port.
std::string where_to_ask(const std::string& address, const std::string& http) {
  const auto split = io::split_address(http);
  if (!split || split->port == 0) return address;
  const bool names_host = split->host != "0.0.0.0" && split->host != "::" &&
                          (!names_loopback(http) || names_loopback(address));
  if (names_host) return http;
  return fmt::format("{}:{}", address.substr(0, address.rfind(':')), split->port);
}

}  // namespace

std::vector<Poll> Poller::ask_all(const std::vector<Poller*>& pollers) {
  std::vector<Poll> rounds(pollers.size());
  for (Poller* poller : pollers) poller->asked_ = poller->heard_ = poller->missed_ = {};
  const Duration lookup_patience =
      std::ranges::all_of(pollers, &Poller::has_asked_) ? kLookupPatience : kFirstLookupPatience;
  // The second pass asks those that the first has just named.
  for (int pass = 0; pass < 2; ++pass) {
    std::vector<Question> questions;
    std::vector<std::size_t> askers;
    for (std::size_t i = 0; i < pollers.size(); ++i) {
      const std::string& site = pollers[i]->given_.site;
      for (std::string& address : pollers[i]->not_yet_asked())
        questions.push_back({std::move(address), site.empty() ? "/state" : "/state?" + site});
      askers.resize(questions.size(), i);
    }
    const std::vector<Replies> replies = ask_every(questions, kPatience, lookup_patience);
    for (std::size_t i = 0; i < replies.size(); ++i)
      pollers[askers[i]]->take_all(questions[i].address, replies[i], rounds[askers[i]]);
  }
  for (std::size_t i = 0; i < pollers.size(); ++i) pollers[i]->end_round(rounds[i]);
  return rounds;
}

std::vector<std::string> Poller::not_yet_asked() {
  const bool first = asked_.empty();
  std::vector<std::string> addresses;
  for (const std::string& address : given_.addresses) {
    if (asked_.insert(address).second) addresses.push_back(address);
  }
  for (const auto& [name, relay] : learnt_) {
    // One that is silent where it was given may have moved.
    const bool given =
        first && std::ranges::any_of(given_.addresses, [&, &name = name](auto& address) {
          return names_.contains(address) && names_.at(address) == name;
        });
    const std::string http = where_to_ask(relay.address, relay.http);
    if (given || !relay.is_asked || heard_.contains(name) || !asked_.insert(http).second) continue;
    addresses.push_back(http);
    names_.try_emplace(http, name);
  }
  return addresses;
}

void Poller::end_round(Poll& round) {
  for (auto& [name, relay] : learnt_) {
    ++relay.rounds_unheard;
    if (missed_.contains(name) || missed_.contains(relay.address)) {
      relay.rounds_unheard = std::min(relay.rounds_unheard, kRoundsMissed);
    }
  }
  std::erase_if(learnt_, [](auto& entry) { return entry.second.rounds_unheard > kRoundsMissed; });
  auto& silent = *round.states.mutable_silent();
  for (SilentRelay& relay : silent) {
    if (std::ranges::count(given_.addresses, relay.name()) > 0)
      relay.set_name(name_at(relay.name()).value_or(relay.name()));
    if (ever_heard_.contains(relay.name())) relay.set_has_answered(true);
  }
  if (ever_heard_.size() > kMostRelays) ever_heard_.clear();
  ever_heard_.insert(heard_.begin(), heard_.end());
  std::stable_sort(
      silent.pointer_begin(), silent.pointer_end(),
      [](const SilentRelay* a, const SilentRelay* b) { return a->age_ms() < b->age_ms(); });
  std::set<std::string> told = heard_;
  silent.erase(std::remove_if(silent.begin(), silent.end(),
                              [&](auto& relay) { return !told.insert(relay.name()).second; }),
               silent.end());
  auto& relays = *round.states.mutable_relays();
  std::sort(relays.pointer_begin(), relays.pointer_end(),
            [](const RelayState* a, const RelayState* b) { return a->name() < b->name(); });
  round.states.set_gathered(true);
  has_asked_ = true;
}

void Poller::take_all(const std::string& address, const Replies& replies, Poll& round) {
  bool answered = false;
  // A name may stand for several relays.
  for (std::size_t n = 0; replies && n < replies->size(); ++n)
    answered |= take(address, replies->at(n), round);
  if (answered) {
    round.answered.push_back(address);
    if (std::ranges::count(given_.addresses, address) > 0) ever_answered_.insert(address);
    return;
  }
  const std::string why = replies ? "it is not a relay" : replies.error().message;
  SilentRelay& silent = *round.states.add_silent();
  silent.set_name(names_.contains(address) ? names_[address] : address);
  silent.set_why(fmt::format("{}: {}", address, why));
}

bool Poller::take(const std::string& address, const std::string& reply, Poll& round) {
  States states;
  if (!states.ParseFromString(reply) || (!states.gathered() && states.relays_size() != 1)) {
    return false;
  }
  for (const std::string& site : states.sites()) round.sites.emplace(address, site);
  round.from_region |= !states.sites().empty();
  if (!states.relays().empty() && !site_of(states.relays(0)).empty()) {
    round.sites.emplace(address, site_of(states.relays(0)));
  }
  for (SilentRelay& relay : *states.mutable_silent()) {
    if (relay.age_ms() <= kOldestMs) *round.states.add_silent() = std::move(relay);
  }
  round.states.mutable_missing()->MergeFrom(states.missing());
  if (round.states.last_orders().empty())
    *round.states.mutable_last_orders() = states.last_orders();
  // Two watchers remember the same calls.
  if (round.states.outcomes().empty()) {
    for (const Outcomes& calls : states.outcomes()) {
      if (calls.ago_ms() <= kOutcomesOverMs) *round.states.add_outcomes() = calls;
    }
  }
  if (!states.gathered()) names_[address] = states.relays(0).name();
  auto& taken = *round.states.mutable_relays();
  for (RelayState& relay : *states.mutable_relays()) {
    if (relay.age_ms() > kOldestMs) continue;
    learn_from(relay, given_.follow && !states.gathered());
    heard_.insert(relay.name());
    const auto same = std::find_if(taken.begin(), taken.end(),
                                   [&](const RelayState& one) { return same_process(relay, one); });
    if (same == taken.end()) {
      *taken.Add() = std::move(relay);
    } else if (relay.age_ms() < same->age_ms()) {
      *same = std::move(relay);
    }
  }
  return true;
}

bool Poller::knows(const std::string& address) const {
  return ever_answered_.contains(address) || missed_.contains(address) || name_at(address);
}

std::optional<std::string> Poller::name_at(const std::string& address) const {
  for (const auto& [name, relay] : learnt_) {
    // Relays on many machines may have one `http`, on loopback.
    if (!heard_.contains(name) && !relay.http.empty() && is_same_place(relay.http, address))
      return name;
  }
  for (const auto& [name, relay] : learnt_) {
    if (is_same_place(relay.address, address) ||
        is_same_place(where_to_ask(relay.address, relay.http), address)) {
      return name;
    }
  }
  return std::nullopt;
}

void Poller::learn_from(const RelayState& relay, bool to_ask) {
  std::map<std::string_view, std::string> https;
  for (const wire::RelayAddress& one : relay.https()) https[one.name()] = one.address();
  for (const wire::RelayAddress& other : relay.directory()) {
    if (learnt_.size() == kMostRelays && !learnt_.contains(other.name())) continue;
    Learnt& learnt = learnt_[other.name()];
    learnt = {other.address(), https[other.name()], learnt.is_asked || to_ask};
  }
  for (const LostRelay& lost : relay.lost()) {
    if (learnt_.size() == kMostRelays) break;
    learnt_.try_emplace(lost.relay().name(),
                        Learnt{lost.relay().address(), https[lost.relay().name()], to_ask,
                               static_cast<int>(lost.silent_ms() / 1000)});
  }
  missed_.insert(relay.absent_seeds().begin(), relay.absent_seeds().end());
  if (relay.gives_orders()) missed_.insert(relay.awaited().begin(), relay.awaited().end());
}

}  // namespace leash::ops
