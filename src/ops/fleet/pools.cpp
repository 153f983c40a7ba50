#include "ops/fleet/pools.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "ops/names.h"
#include "wire/site.h"

namespace leash::ops {
namespace {

constexpr double kThinLineQueuesS = 0.015;
constexpr double kThinLineLoses = 0.03;

bool is_silent(const ServerState& server) { return health_of(server) == kServerUnheard; }

// Few enough are below it that a link or two which have carried little do not decide.
double lower_quartile(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 4];
}

// The most that replicas could lend a site. Its own pool has no cap, and needs one slot to start.
double most_elastic_slots(const States& states) {
  double cap = wire::kMostSiteSlots, taken = 0;
  for (const RelayState& relay : states.relays()) {
    if (relay.site().has_max_slots()) cap = relay.site().max_slots();
    for (const ServerState& server : relay.servers()) {
      if (!server.shared() && !server.pool().empty()) return wire::kMostSiteSlots;
      if (server.shared() && server.pool().empty()) taken += server.lent();
    }
  }
  return std::max(cap - taken, 1.0);
}

}  // namespace

std::string pool_of(const ServerState& server) {
  if (!server.pool().empty()) return as_text(server.pool());
  return server.shared() ? "(shared)" : "(own)";
}

std::uint64_t slots_lost(Servers replicas) {
  std::multimap<std::uint64_t, std::int64_t, std::greater<>> changes;  // By how long ago.
  for (const ServerState* replica : replicas) {
    if (replica->leaving()) continue;
    const std::int64_t slots = replica->slots();
    changes.emplace(std::max<std::uint64_t>(replica->known_ms(), replica->silent_ms()) + 1, slots);
    if (is_silent(*replica)) changes.emplace(replica->silent_ms(), -slots);
  }
  std::int64_t slots = 0, most = 0;
  for (const std::int64_t change : std::views::values(changes))
    most = std::max(most, slots += change);
  return most - slots;
}

std::map<std::string, PoolSums> pools_of(Servers servers) {
  std::map<std::string, PoolSums> pools;
  std::map<std::string, std::vector<const ServerState*>> replicas;
  for (const ServerState* server : servers) {
    if (server->leaving()) continue;
    PoolSums& pool = pools[pool_of(*server)];
    if (!server->pool().empty()) replicas[pool_of(*server)].push_back(server);
    if (is_silent(*server)) continue;
    ++pool.servers;
    pool.slots += server->slots();
  }
  for (const auto& [name, its] : replicas) pools[name].lost = slots_lost(its);
  return pools;
}

void add_loans(const States& states, std::map<std::string, PoolSums>& pools) {
  for (const RelayState& relay : states.relays()) {
    for (const ServerState& server : relay.servers()) {
      const auto pool = pools.find(pool_of(server));
      if (pool == pools.end()) continue;
      pool->second.lent += server.lent();
      pool->second.busy += server.busy();
    }
  }
}

std::string losses_of(const std::map<std::string, PoolSums>& pools) {
  std::string words;
  for (const auto& [name, pool] : pools) {
    if (pool.lost == 0) continue;
    words += fmt::format("{} {} has lost {} of its {}", words.empty() ? "The pool" : ", and", name,
                         pool.lost, counted(pool.slots + pool.lost, "slot"));
  }
  return words.empty() ? "" : words + ". Replicas fell silent, and none has taken their place.";
}

Line line_to(Servers servers, const States& states) {
  Line line;
  std::vector<double> round_trips, queued, losses;
  for (const ServerState* server : servers) {
    if (!server->shared() || server->leaving()) continue;
    line.state = Line::kSilent;
    if (is_silent(*server)) continue;
    round_trips.push_back(server->round_trip_us() / 1e6);
    queued.push_back(round_trips.back() - server->least_round_trip_us() / 1e6);
    losses.push_back(server->loss() > 0 ? server->loss() : 0);
  }
  if (round_trips.empty()) return line;
  line.round_trip_s = lower_quartile(round_trips);
  line.queued_s = lower_quartile(queued);
  line.loss = lower_quartile(losses);
  for (const RelayState& relay : states.relays()) {
    if (relay.has_line_mbit_s()) line.mbit_s = line.mbit_s.value_or(0) + relay.line_mbit_s();
  }
  const bool thin = line.mbit_s || line.queued_s > kThinLineQueuesS || line.loss > kThinLineLoses;
  line.state = thin ? Line::kThin : Line::kWell;
  return line;
}

std::map<std::string, SlotsWanted> slots_wanted(const States& states) {
  std::map<std::string, SlotsWanted> wanted{{"any", {}}};
  std::map<std::string, double> serving, fixed;
  double unpinned = 0, all_serving = 0;
  for (const RelayState& relay : states.relays()) {
    for (const Wanted& some : relay.wanted()) {
      (some.model_version().empty() ? unpinned : wanted[as_text(some.model_version())].all) +=
          some.slots();
    }
    for (const ServerState& server : relay.servers()) {
      if (server.model_version().empty() || is_silent(server) || server.leaving()) continue;
      const std::string version = as_text(server.model_version());
      serving[version] += server.slots();
      all_serving += server.slots();
      if (server.pool().empty()) fixed[version] += server.lent();
    }
  }
  if (all_serving == 0) wanted["any"].all += unpinned;
  for (const auto& [version, slots] : serving) {
    wanted[version].all += unpinned * slots / std::max(all_serving, 1.0);
  }
  double elastic = 0;
  for (auto& [version, slots] : wanted) {
    elastic += slots.elastic = std::max(0.0, slots.all - fixed[version]);
  }
  const double most = most_elastic_slots(states);
  for (auto& [version, slots] : wanted) slots.elastic *= most / std::max(elastic, most);
  return wanted;
}

}  // namespace leash::ops
