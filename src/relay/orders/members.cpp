#include "relay/orders/members.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/random.h"

namespace leash::relay {

using Seed = wire::Roster::Seed;

Members::Members(std::string own_name, std::string own_address, const OrderOptions& options,
                 const wire::Network& network)
    : own_name_(std::move(own_name)),
      own_address_(std::move(own_address)),
      retired_(options.retired),
      is_alone_(options.catch_up == CatchUp::kAlone),
      keyring_lists_relays_(options.keyring_lists_relays),
      network_(network) {
  merge(options.kept.members());
  if (options.kept.has_members()) return;
  // The file of an earlier release has only names, of relays that promised nothing.
  for (const wire::Kept::Site& site : options.kept.sites()) {
    for (const std::string& name : site.edition().relays()) {
      if (Member* member = find_or_add(name)) member->must_hear = kUnbound;
    }
  }
  count();
}

Members::Member* Members::find_or_add(const std::string& name) {
  if (const auto found = known_.find(name); found != known_.end()) return &found->second;
  if (name.empty() || name.size() > wire::kMaxNameBytes || name == own_name_ ||
      known_.size() >= wire::kMaxRelays) {
    return nullptr;
  }
  Member& added = known_[name];
  count();
  return &added;
}

void Members::merge(const wire::Members& told) {
  for (const wire::Members::Member& entry : told.members()) {
    Member* member = find_or_add(entry.name());
    if (member == nullptr || member->has_spoken) continue;
    const Member before = *member;
    if (member->address.empty()) member->address = entry.address().substr(0, wire::kMaxNameBytes);
    // A promise shrinks when a relay is retired, and the smaller is always safe to go by.
    if (entry.must_hear() > 0 && (member->must_hear == 0 || entry.must_hear() < member->must_hear))
      member->must_hear = entry.must_hear();
    if (member->seeds.empty()) member->seeds = {entry.seeds().begin(), entry.seeds().end()};
    member->was_forgotten |= entry.forgotten();
    if (*member != before) count();
  }
}

void Members::set_seeds(std::vector<Seed> seeds) {
  std::ranges::sort(seeds);
  if (seeds == seeds_) return;
  seeds_ = std::move(seeds);
  for (const Seed& seed : seeds_) {
    hosts_.insert(seed.host);
    if (seed.name == own_name_) own_hosts_.insert(seed.host);
    if (Member* member = find_or_add(seed.name)) member->seeds.insert(seed.host);
  }
  count();
}

void Members::add_forgotten(const std::string& name) {
  if (Member* member = known_.contains(name) ? nullptr : find_or_add(name)) {
    member->was_forgotten = true;
    count();
  }
}

void Members::on_listing(const wire::Listing& listing) {
  if (static_cast<std::size_t>(listing.seeds_size()) > wire::kMaxRelays) return;
  if (are_listed()) return;
  listing_ = listing;
  find_strangers();
}

void Members::on_greeting(const std::string& name, const std::string& address,
                          std::uint32_t must_hear) {
  Member* member = find_or_add(name);
  if (member == nullptr) return;
  const Member next{address.substr(0, wire::kMaxNameBytes), member->seeds, must_hear, true, true};
  if (std::exchange(*member, next) != next) count();
}

void Members::on_silence(const std::string& name) {
  const auto found = known_.find(name);
  if (found != known_.end() && std::exchange(found->second.is_here, false) && is_retired(name))
    count();
}

void Members::on_all_dialled() {
  if (!std::exchange(has_dialled_all_, true)) count();
}

bool Members::is_retired(const std::string& name) const {
  return is_alone_ || std::ranges::count(retired_, name) > 0;
}

// Those at which no relay was ever known, and that the operator has not retired.
std::vector<std::string> Members::unexplained_hosts() const {
  std::vector<std::string> hosts;
  for (const std::string& host : hosts_) {
    const auto was_there = [&](const auto& entry) { return entry.second.was_at(host); };
    if (!own_hosts_.contains(host) && !is_retired(host) && std::ranges::none_of(known_, was_there))
      hosts.push_back(host);
  }
  return hosts;
}

void Members::add_unmet_relays() {
  const std::vector<std::string> hosts = unexplained_hosts();
  // A member of which only the name is known may be at one of those, and is awaited anyway.
  std::size_t met = std::ranges::count_if(std::views::keys(others_), [&](const std::string& name) {
    return known_.at(name).address.empty() && known_.at(name).seeds.empty();
  });
  // Addresses that only outsiders can reach still tell how many relays there are. But a lone one
  // may be that of a first relay which is down, and to which this one is being added.
  const bool only_count =
      keyring_lists_relays_ && hosts.size() > 1 && hosts.size() == hosts_.size();
  if (only_count) met = size();
  for (const std::string& host : hosts | std::views::drop(met)) others_.emplace(host, 0);
  are_seeds_for_outsiders_ = only_count && met >= hosts.size();
  // Before it takes itself to be alone, each address has its say.
  for (const Seed& seed : seeds_) {
    if (others_.empty() && !has_dialled_all_ && seed.name.empty() && !is_retired(seed.host))
      others_.emplace(seed.host, 0);
  }
}

bool Members::leads_to_another(const std::string& host) const {
  const auto is_there = [&](const auto& entry) {
    return others_.contains(entry.first) && entry.second.was_at(host);
  };
  return !own_hosts_.contains(host) &&
         (others_.contains(host) || std::ranges::any_of(known_, is_there));
}

// A relay that has never answered goes by its address. Empty if none is known there.
std::string Members::name_at(const std::string& host) const {
  if (own_hosts_.contains(host)) return own_name_;
  for (const auto& [name, member] : known_) {
    if (member.was_at(host)) return name;
  }
  return others_.contains(host) || is_retired(host) ? host : "";
}

// `unlisted` are relays that the listing may stand for, besides the other members.
std::set<std::string> Members::strangers_in(const wire::Listing& listing,
                                            std::set<std::string> unlisted) const {
  for (const std::string& name : std::views::keys(others_)) unlisted.insert(name);
  std::set<std::string> hosts;
  for (const wire::Listing::Seed& seed : listing.seeds()) hosts.insert(seed.host());
  for (const wire::Listing::Seed& seed : listing.seeds()) {
    const bool is_known = seed.name() == own_name_ || known_.contains(seed.name());
    const std::string name = is_known ? seed.name() : name_at(seed.host());
    if (!name.empty()) hosts.erase(seed.host());
    unlisted.erase(name);
  }
  // A server may have other addresses for the relays than they have for each other.
  if (hosts.size() <= unlisted.size()) hosts.clear();
  return hosts;
}

// One DNS name may stand for all relays, each with an address of either family.
std::set<std::string> Members::strangers_under_names(const wire::Listing& listing) const {
  std::map<std::pair<std::string, bool>, wire::Listing> families;
  for (const wire::Listing::Seed& seed : listing.seeds()) {
    if (seed.address().empty() || is_retired(seed.host())) continue;
    wire::Listing& family = families[{seed.host(), seed.address().starts_with('[')}];
    (*family.add_seeds() = seed).set_host(seed.address());
  }
  std::set<std::string> strangers;
  for (const wire::Listing& family : std::views::values(families))
    strangers.merge(strangers_in(family, {own_name_}));
  return strangers;
}

void Members::find_strangers() {
  const wire::Listing listing = listing_.value_or(wire::Listing());
  strangers_ = strangers_in(listing, {});
  // A lone relay's name may have an address on each of its networks.
  if (!others_.empty()) strangers_.merge(strangers_under_names(listing));
  if (listing_ && strangers_.empty()) listing_->Clear();
  for (const auto& [name, member] : known_) {
    if (member.is_forgotten() && !is_retired(name)) strangers_.insert(name);
  }
}

void Members::count() {
  changed_ = true;
  others_.clear();
  for (const auto& [name, member] : known_) {
    if (member.is_here || !is_retired(name)) others_[name] = member.must_hear;
  }
  add_unmet_relays();
  find_strangers();
  const bool names_another =
      std::ranges::any_of(hosts_, [&](const std::string& host) { return leads_to_another(host); });
  if (keyring_lists_relays_) {
    config_tells_ =
        others_.empty() || (hosts_.size() > 1 && (are_seeds_for_outsiders_ || names_another));
  } else if (others_.empty()) {
    // A name may come to stand for a relay that starts while this one is down.
    const auto is_alias = [&](const std::string& host) {
      return network_.is_name(host) && host != own_address_;
    };
    config_tells_ = is_alone_ || !retired_.empty() || std::ranges::none_of(hosts_, is_alias);
  } else {
    config_tells_ = names_another;
  }
}

std::set<std::string> Members::names() const {
  std::set<std::string> names{own_name_};
  for (const auto& [name, member] : known_) {
    if (others_.contains(name)) names.insert(name);
  }
  return names;
}

wire::Members Members::news(std::uint32_t own_must_hear) const {
  wire::Members news;
  std::uint64_t digest = 0;
  for (const std::string& name : names()) {
    const Member member = name == own_name_ ? Member{"own", {}, own_must_hear} : known_.at(name);
    digest = stable_hash(fmt::format("{} {} {}", name, member.must_hear, member.address.empty()),
                         digest);
    if (name == own_name_) continue;
    wire::Members::Member& entry = *news.add_members();
    entry.set_name(name);
    entry.set_address(member.address);
    entry.set_must_hear(member.must_hear);
    entry.set_forgotten(member.is_forgotten());
  }
  news.set_digest(digest | 1);
  return news;
}

wire::Members Members::kept() const {
  wire::Members kept;
  for (const auto& [name, member] : known_) {
    wire::Members::Member& entry = *kept.add_members();
    entry.set_name(name);
    entry.set_address(member.address);
    entry.set_must_hear(member.must_hear);
    entry.set_forgotten(member.is_forgotten());
    entry.mutable_seeds()->Add(member.seeds.begin(), member.seeds.end());
  }
  return kept;
}

}  // namespace leash::relay
