#include "ops/fleet/region.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <ranges>

#include "base/try.h"
#include "io/net/address.h"
#include "keys/keys.h"
#include "ops/fleet/orders.h"

namespace leash::ops {
namespace {

// Sites notice a dead pool at different moments, and the last must not make the first seem cut off.
constexpr std::uint32_t kHeardLaterByMs = 2000;

std::pair<std::string, std::string> split_site(std::string_view given) {
  const std::size_t equals = given.find('=');
  if (equals == given.npos) return {"", std::string(given)};
  return {std::string(given.substr(0, equals)), std::string(given.substr(equals + 1))};
}

SiteSums sums_of(const std::string& name, const Monitor& monitor) {
  const Overview& fleet = monitor.fleet();
  SiteSums site{name, &fleet, monitor.findings(), fleet.line};
  for (const RelayState& relay : fleet.states.relays()) {
    if (relay.has_site()) site.terms = relay.site();
    for (const Wanted& wanted : relay.wanted()) site.slots_wanted += wanted.slots();
    for (const ServerState& server : relay.servers()) {
      (server.shared() ? site.borrowed_slots : site.own_slots) += server.lent();
    }
  }
  const auto stray = std::ranges::find_if(fleet.states.relays(), [&](const RelayState& relay) {
    return relay.has_site() && relay.site().name() != name;
  });
  if (stray != fleet.states.relays().end() && !name.empty() && name != kUnnamedSite) {
    site.findings.insert(
        site.findings.begin(),
        {Level::kFault, "wrong_site",
         fmt::format("An address that was given for this site leads to a relay of {}, so the "
                     "figures are not this site's. Correct the address.",
                     as_text(stray->site().name()))});
  }
  if (!fleet.relays.empty()) return site;
  site.line = {};
  const std::string why =
      fleet.states.silent().empty() ? "" : as_text(fleet.states.silent(0).why());
  site.findings.front().words = fmt::format(
      "No relay answers ({}). {}", why,
      name == kUnnamedSite ? "Give the address as SITE=HOST:PORT, so that its site is known."
                           : "The site's line is cut or choked, or its relays are down.");
  return site;
}

// Replicas come and go, so they are known by their pool.
std::string_view key_of(const ServerState& server) {
  return server.pool().empty() ? server.name() : server.pool();
}

void name_cut_lines(std::vector<SiteSums>& sites) {
  std::map<std::string_view, std::uint32_t> heard_ms_ago;
  for (const SiteSums& site : sites) {
    if (site.fleet->relays.empty()) continue;
    for (const ServerState* server : site.fleet->servers) {
      if (!server->shared() || health_of(*server) == kServerUnheard) continue;
      std::uint32_t& ago =
          heard_ms_ago.try_emplace(key_of(*server), server->silent_ms()).first->second;
      ago = std::min(ago, server->silent_ms());
    }
  }
  for (SiteSums& site : sites) {
    if (site.line.state != Line::kSilent) continue;
    std::int64_t here_ms = UINT32_MAX, elsewhere_ms = UINT32_MAX;
    for (const auto& [name, server] : site.fleet->registry.servers()) {
      const auto heard = heard_ms_ago.find(key_of(server.state));
      if (!server.state.shared() || heard == heard_ms_ago.end()) continue;
      here_ms = std::min<std::int64_t>(here_ms, server.state.silent_ms());
      elsewhere_ms = std::min<std::int64_t>(elsewhere_ms, heard->second);
    }
    if (here_ms - elsewhere_ms < kHeardLaterByMs) continue;
    site.line.state = Line::kCut;
    std::ranges::replace_if(
        site.findings, [](const Finding& found) { return found.cause == "pools_silent"; },
        Finding{Level::kFault, "line_cut",
                "The site's line is cut, or its pools have no key that it takes: it hears no "
                "shared server, while other sites hear the same ones."});
  }
}

}  // namespace

Result<> check_watched_address(std::string_view given) {
  const auto [site, address] = split_site(given);
  if (address != given) TRY(io::check_site_name(site));
  TRY(io::split_address(address));
  return {};
}

RegionPoller::RegionPoller(const Relays& relays) : follow_(relays.follow) {
  std::map<std::string, std::vector<std::string>> by_site;
  for (const std::string& given : relays.addresses) {
    auto [site, address] = split_site(given);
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
  if (round.contains("") && sort_out(round.at(""))) round = ask_each();
  if (round.size() > 1 && round.contains("")) {
    round[std::string(kUnnamedSite)] = std::move(round.extract("").mapped());
  }
  return round;
}

// All at once, so that a site which is cut off holds up no other. With no thread to spare, in turn.
Polls RegionPoller::ask_each() {
  std::map<std::string, std::future<Poll>> asked;
  for (auto& [site, poller] : pollers_) {
    asked[site] = std::async(std::launch::async | std::launch::deferred, &Poller::ask, &poller);
  }
  Polls round;
  for (auto& [site, poll] : asked) round[site] = poll.get();
  return round;
}

// True if it has moved any address to a site.
bool RegionPoller::sort_out(const Poll& unnamed) {
  std::vector<std::string> rest = given_.at("");
  std::map<std::string, std::vector<std::string>> found;
  for (const auto& [address, site] : unnamed.sites) {
    if (std::ranges::count(given_.at(""), address) == 0 || found.size() == wire::kMaxSites)
      continue;
    if (!io::check_site_name(site) && site != kUnnamedSite) continue;
    found[site].push_back(address);
    std::erase(rest, address);
  }
  if (found.empty() || (found.size() == 1 && given_.size() == 1 && !unnamed.from_region)) {
    return false;
  }
  for (auto& [site, addresses] : found) {
    std::ranges::copy(given_[site], std::back_inserter(addresses));
    give(site, std::move(addresses));
  }
  give("", rest);
  if (rest.empty()) pollers_.erase("");
  return true;
}

void Region::update(Instant now, double unix_s, Polls round) {
  std::erase_if(monitors_, [&](const auto& entry) { return !round.contains(entry.first); });
  sites_.clear();
  for (auto& [name, poll] : round) {
    monitors_[name].update(now, unix_s, std::move(poll));
    sites_.push_back(sums_of(name, monitors_[name]));
  }
  name_cut_lines(sites_);
  compare_orders(sites_);
  std::ranges::stable_sort(sites_, std::greater(), [](const SiteSums& site) {
    return std::pair(site.findings.front().level, -site.fleet->figures.fresh_share.value_or(1));
  });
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
    // Such a site cannot tell which have died since.
    if (monitor.fleet().relays.empty() || monitor.fleet().line.state == Line::kSilent) continue;
    for (const auto& [name, server] : monitor.fleet().registry.servers()) {
      if (!server.state.shared()) continue;
      const ServerState*& best = by_name[name];
      if (best == nullptr || server.state.silent_ms() < best->silent_ms()) best = &server.state;
    }
  }
  const auto each = std::views::values(by_name);
  std::map<std::string, PoolSums> pools = pools_of(std::vector(each.begin(), each.end()));
  for (const SiteSums& site : sites_) add_loans(site.fleet->states, pools);
  return pools;
}

void Region::sum_findings(const std::map<std::string, PoolSums>& pools) {
  findings_.clear();
  const std::string losses = losses_of(pools);
  if (!losses.empty()) findings_.push_back({level_of_losses(pools), "capacity_lost", losses});
  std::size_t robots = 0;
  for (SiteSums& site : sites_) {
    robots += site.fleet->robots;
    for (const Finding& finding : site.findings) {
      if (finding.level == Level::kWell || (finding.cause == "capacity_lost" && !losses.empty())) {
        continue;
      }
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
