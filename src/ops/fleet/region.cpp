#include "ops/fleet/region.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/try.h"
#include "io/net/address.h"
#include "keys/keys.h"
#include "ops/fleet/orders.h"

namespace leash::ops {
namespace {

// A site that was cut off may take a server for dead for so long.
constexpr Duration kDrainKeptFor = 24h;

constexpr auto kEffectsOfFewerServers =
    std::to_array<std::string_view>({"pools_silent", "pool_too_short", "long_waits"});
constexpr auto kEffectsOfNoServers = std::to_array<std::string_view>(
    {"no_servers", "servers_unheard", "robots_without_plans", "robots_creeping", "stalled"});

std::pair<std::string, std::string> split_site(std::string_view given) {
  const std::size_t equals = given.find('=');
  if (equals == given.npos) return {"", std::string(given)};
  return {std::string(given.substr(0, equals)), std::string(given.substr(equals + 1))};
}

SiteSums sums_of(const std::string& name, Monitor& monitor) {
  const Overview& fleet = monitor.fleet();
  SiteSums site{name, &fleet, &monitor};
  for (const RelayState& relay : fleet.states.relays()) {
    if (relay.has_site()) site.terms = relay.site();
    for (const Wanted& wanted : relay.wanted()) site.slots_wanted += wanted.slots();
    for (const ServerState& server : relay.servers()) {
      (server.shared() ? site.borrowed_slots : site.own_slots) += lent_by(server);
    }
  }
  return site;
}

void for_each_server(Polls& round, const auto& visit) {
  for (Poll& poll : std::views::values(round)) {
    for (RelayState& relay : *poll.states.mutable_relays()) {
      std::ranges::for_each(*relay.mutable_servers(), visit);
      std::ranges::for_each(*relay.mutable_missing()->mutable_servers(), visit);
    }
    for (Missing& missing : *poll.states.mutable_missing()) {
      std::ranges::for_each(*missing.mutable_servers(), visit);
    }
  }
}

// What is not known ranks as bad.
auto badness_of(const SiteSums& site) {
  const Overview& fleet = *site.fleet;
  const double unplanned =
      1 - fleet.figures.fresh_share.value_or(fleet.robots_with_tasks > 0 ? 0 : 1);
  const double silent = static_cast<double>(fleet.robots_by_state[kUnheard]) /
                        static_cast<double>(std::max<std::size_t>(fleet.robots, 1));
  return std::tuple(site.findings().front().level, fleet.relays.empty(),
                    std::max(unplanned, silent));
}

// Its relays answer, and neither it nor any other site hears its shared servers.
bool has_silent_pools(const SiteSums& site) { return site.fleet->line.state == Line::kSilent; }

bool follows_from_silent_pools(const Finding& finding, const SiteSums& site) {
  if (!has_silent_pools(site)) return false;
  const auto is_own = [](const ServerState* server) { return !server->shared(); };
  return std::ranges::count(kEffectsOfFewerServers, finding.cause) > 0 ||
         (std::ranges::none_of(site.fleet->servers, is_own) &&
          std::ranges::count(kEffectsOfNoServers, finding.cause) > 0);
}

std::optional<Finding> judge_shared_pools(const std::vector<SiteSums>& sites,
                                          const std::map<std::string, PoolSums>& pools) {
  const std::string losses = losses_of(pools);
  std::vector<std::string_view> silent;
  for (const SiteSums& site : std::views::filter(sites, has_silent_pools))
    silent.push_back(site.name);
  if (silent.empty()) {
    if (losses.empty()) return {};
    return Finding{level_of_losses(pools), "capacity_lost", losses};
  }
  return Finding{
      Level::kFault, "pools_silent",
      fmt::format(
          "No shared server is heard at {}. The servers are all down, are cut off, or have no key "
          "that is taken.{}{}",
          some_of(silent), losses.empty() ? "" : " ", losses)};
}

}  // namespace

Result<> check_watched_address(std::string_view given) {
  const auto [site, address] = split_site(given);
  if (address != given && site != kHubsSite) TRY(io::check_site_name(site));
  TRY(io::split_address(address));
  return {};
}

RegionPoller::RegionPoller(const Relays& relays) : follow_(relays.follow) {
  io::allow_most_descriptors();
  std::map<std::string, std::vector<std::string>> by_site;
  for (const std::string& given : relays.addresses) {
    auto [site, address] = split_site(given);
    is_region_ |= !site.empty();
    by_site[site].push_back(std::move(address));
  }
  if (by_site.empty()) give("", {});
  for (auto& [site, addresses] : by_site) give(site, std::move(addresses));
}

void RegionPoller::give(const std::string& site, std::vector<std::string> addresses) {
  given_[site] = addresses;
  pollers_.insert_or_assign(site, Poller({std::move(addresses), follow_, site}));
}

Polls RegionPoller::ask() {
  Polls round = ask_each();
  while (round.contains("") && sort_out(round.at(""))) round = ask_each();
  if (round.size() == 1 && !is_region_) {
    auto only = round.extract(round.begin());
    only.key().clear();
    round.insert(std::move(only));
  }
  if (round.size() > 1 && round.contains("")) {
    round[std::string(kUnnamedSite)] = std::move(round.extract("").mapped());
  }
  return round;
}

Polls RegionPoller::ask_each() {
  std::vector<Poller*> pollers;
  for (Poller& poller : std::views::values(pollers_)) pollers.push_back(&poller);
  std::vector<Poll> polls = Poller::ask_all(pollers);
  Polls round;
  for (std::size_t i = 0; const std::string& site : std::views::keys(pollers_))
    round[site] = std::move(polls[i++]);
  return round;
}

// Each address leads to one site, or is silent and known to be that site's.
bool RegionPoller::is_one_cluster(const Poll& unnamed) const {
  const auto sites = std::views::values(unnamed.sites);
  const auto is_known = [&](const std::string& address) { return pollers_.at("").knows(address); };
  return !is_region_ && given_.size() == 1 &&
         std::set<std::string>(sites.begin(), sites.end()).size() == 1 &&
         (!follow_ || std::ranges::all_of(given_.at(""), is_known));
}

// True if it has moved any address to a site.
bool RegionPoller::sort_out(Poll& unnamed) {
  std::vector<std::string> rest = given_.at("");
  std::erase_if(unnamed.sites, [&](const auto& entry) {
    const auto& [address, site] = entry;
    return std::ranges::count(rest, address) == 0 ||
           (!io::check_site_name(site) && site != kUnnamedSite && site != kHubsSite);
  });
  is_region_ |= unnamed.from_region;
  if (is_one_cluster(unnamed)) return false;
  std::map<std::string, std::vector<std::string>> found;
  const auto move = [&](const std::string& address, const std::string& site) {
    if (found.size() == wire::kMaxSites) return;
    found[site].push_back(address);
    std::erase(rest, address);
  };
  for (const auto& [address, site] : unnamed.sites) move(address, site);
  for (const std::string& address : std::vector(rest)) {
    const auto owner = std::ranges::find_if(
        pollers_, [&](auto& site) { return !site.first.empty() && site.second.knows(address); });
    if (owner != pollers_.end()) move(address, owner->first);
  }
  if (found.empty()) return false;
  for (auto& [site, addresses] : found) {
    std::ranges::copy(given_[site], std::back_inserter(addresses));
    give(site, std::move(addresses));
  }
  give("", rest);
  if (rest.empty()) pollers_.erase("");
  return true;
}

// A farewell that one relay heard holds everywhere.
Surroundings Region::merge_servers(Instant now, Polls& round) {
  std::erase_if(drained_, [&](const auto& boot) { return now - boot.second > kDrainKeptFor; });
  Surroundings region;
  for_each_server(round, [&](const ServerState& server) {
    if (server.boot() == 0 || !(server.leaving() || drained_.contains(server.boot()))) return;
    drained_[server.boot()] = now;
    region.drained.insert(server.boot());
  });
  for_each_server(round, [&](ServerState& server) {
    if (region.drained.contains(server.boot())) server.set_leaving(true);
  });
  for (const Poll& poll : std::views::values(round)) region.shared.add(poll.states);
  return region;
}

void Region::update(Instant now, double unix_s, Polls round) {
  std::erase_if(monitors_, [&](const auto& entry) { return !round.contains(entry.first); });
  const Surroundings region = merge_servers(now, round);
  sites_.clear();
  for (auto& [name, poll] : round) {
    Monitor& monitor = monitors_.try_emplace(name, name).first->second;
    monitor.update(now, unix_s, std::move(poll), region);
    sites_.push_back(sums_of(name, monitor));
  }
  compare_orders(sites_);
  std::ranges::stable_sort(sites_, std::greater(), badness_of);
  const std::map<std::string, PoolSums> pools = sum_pools();
  pools_.assign(pools.begin(), pools.end());
  std::ranges::stable_sort(pools_, std::greater(),
                           [](const auto& pool) { return pool.second.lost; });
  sum_findings(pools);
}

const Monitor* Region::find(const std::string& site) const {
  const auto found = monitors_.find(site);
  return found == monitors_.end() ? nullptr : &found->second;
}

// A server is as the site that heard it last has it.
std::map<std::string, PoolSums> Region::sum_pools() const {
  std::map<std::string_view, const ServerState*> by_name;
  for (const Monitor& monitor : std::views::values(monitors_)) {
    if (monitor.fleet().relays.empty()) continue;
    for (const auto& [name, server] : monitor.fleet().registry.servers()) {
      if (!server.state.shared()) continue;
      // Such a site cannot tell which have died since.
      if (monitor.fleet().line.state == Line::kCut && health_of(server.state) == kServerUnheard)
        continue;
      const ServerState*& best = by_name[name];
      if (best == nullptr || server.state.silent_ms() < best->silent_ms()) best = &server.state;
    }
  }
  const auto each = std::views::values(by_name);
  std::map<std::string, PoolSums> pools = pools_of(std::vector(each.begin(), each.end()));
  // Those with keys of their own are no replicas, and have no successors.
  for (const ServerState* server : each) {
    if (!server->pool().empty() || server->leaving()) continue;
    if (PoolSums& pool = pools[pool_of(*server)]; pool.servers == 0) pool.lost += server->slots();
  }
  for (const SiteSums& site : sites_) add_loans(site.fleet->states, pools);
  return pools;
}

void Region::sum_findings(const std::map<std::string, PoolSums>& pools) {
  findings_.clear();
  const std::optional<Finding> of_pools = judge_shared_pools(sites_, pools);
  if (of_pools) findings_.push_back(*of_pools);
  for (Finding& finding : judge_names_in_orders(sites_)) {
    alone() != nullptr ? monitors_.at("").add(finding) : findings_.push_back(finding);
  }
  shared_verdict_ = findings_.empty() ? Finding{Level::kWell, "none"} : findings_.front();
  std::size_t robots = 0;
  for (SiteSums& site : sites_) {
    robots += site.fleet->robots;
    for (const Finding& finding : site.findings()) {
      const bool sets_level =
          &finding == &site.findings().front() && finding.level > shared_verdict_.level;
      const bool is_repeat = finding.of_shared_pools && of_pools && !sets_level;
      if (finding.level == Level::kWell || is_repeat || follows_from_silent_pools(finding, site))
        continue;
      findings_.push_back({finding.level, finding.cause, site.name + ": " + finding.words});
    }
  }
  std::ranges::stable_sort(findings_, std::greater(), &Finding::level);
  if (!findings_.empty()) return;
  findings_.push_back(
      {Level::kWell, "none",
       fmt::format("{} at {}, and {}, are up.", counted(robots, "robot"),
                   counted(sites_.size(), "site"), counted(pools.size(), "shared pool"))});
}

}  // namespace leash::ops
