#include "relay/orders/members.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"

namespace leash::relay {

using Seed = wire::Roster::Seed;

Members::Members(std::string own_name, const OrderOptions& options)
    : own_name_(std::move(own_name)),
      retired_(options.retired),
      is_alone_(options.catch_up == CatchUp::kAlone) {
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
    member->must_hear = std::max(member->must_hear, entry.must_hear());
    if (member->seeds.empty()) member->seeds = {entry.seeds().begin(), entry.seeds().end()};
    if (*member != before) count();
  }
}

void Members::set_seeds(std::vector<Seed> seeds) {
  std::ranges::sort(seeds);
  if (seeds == seeds_) return;
  seeds_ = std::move(seeds);
  for (const Seed& seed : seeds_) {
    if (Member* member = find_or_add(seed.name)) member->seeds.insert(seed.host);
  }
  count();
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

bool Members::is_retired(const std::string& name) const {
  return is_alone_ || std::ranges::count(retired_, name) > 0;
}

// The known relays that were at that host, and have not answered there in this boot.
std::size_t Members::silent_at(const std::string& host) const {
  return std::ranges::count_if(known_, [&](const auto& entry) {
    const auto& [name, member] = entry;
    return (member.address == host || member.seeds.contains(host)) &&
           !std::ranges::binary_search(seeds_, Seed{host, name});
  });
}

void Members::count() {
  changed_ = true;
  others_.clear();
  for (const auto& [name, member] : known_) {
    if (member.is_here || !is_retired(name)) others_[name] = member.must_hear;
  }
  std::map<std::string, std::size_t> unanswered;  // A host's name may have several addresses.
  for (const Seed& seed : seeds_) {
    if (!seed.name.empty() || is_retired(seed.host)) continue;
    const std::size_t nth = ++unanswered[seed.host];
    if (nth > silent_at(seed.host) && !others_.emplace(seed.host, 0).second)
      others_.emplace(fmt::format("{} ({})", seed.host, nth), 0);
  }
}

std::set<std::string> Members::names() const {
  std::set<std::string> names{own_name_};
  for (const auto& [name, member] : known_) {
    if (others_.contains(name)) names.insert(name);
  }
  return names;
}

bool Members::config_names_another() const {
  return std::ranges::any_of(seeds_, [&](const Seed& seed) {
    const auto is_there = [&](const auto& entry) {
      const auto& [name, member] = entry;
      return others_.contains(name) &&
             (member.address == seed.host || member.seeds.contains(seed.host));
    };
    return others_.contains(seed.host) || std::ranges::any_of(known_, is_there);
  });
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
    entry.mutable_seeds()->Add(member.seeds.begin(), member.seeds.end());
  }
  return kept;
}

}  // namespace leash::relay
