#include "ops/fleet/pools.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "ops/fleet/registry.h"
#include "ops/names.h"
#include "wire/site.h"

namespace leash::ops {
namespace {

// A rollout drains a replica soon after its successor has come, or starts the successor later.
constexpr std::uint64_t kDrainFollowsWithinMs = 30'000;
constexpr std::uint64_t kSuccessorFollowsWithinMs = 600'000;

bool is_silent(const ServerState& server) { return health_of(server) == kServerUnheard; }

// What a pool lacks through deaths. A replica that succeeds a drained one makes up for none.
class Loss {
 public:
  // `size` is what each replica counts for.
  Loss(Servers replicas, const auto& size) {
    using Event = std::pair<void (Loss::*)(std::uint64_t), std::uint64_t>;
    std::multimap<std::uint64_t, Event, std::greater<>> events;  // By how long ago.
    for (const ServerState* replica : replicas) {
      const std::uint64_t its = std::invoke(size, *replica), heard_ms = replica->silent_ms();
      events.emplace(std::max(replica->known_ms(), heard_ms) + 1, Event{&Loss::on_arrival, its});
      if (replica->leaving() || is_silent(*replica)) {
        events.emplace(heard_ms,
                       Event{replica->leaving() ? &Loss::on_drain : &Loss::on_death, its});
      }
    }
    for (const auto& [ago_ms, event] : events) {
      pass_to(ago_ms);
      (this->*event.first)(event.second);
    }
    pass_to(0);
  }

  [[nodiscard]] std::uint64_t lost() const { return lost_; }
  [[nodiscard]] bool is_open() const { return lost_ + made_up_.size > 0; }

 private:
  struct Recent {
    std::uint64_t size = 0;
    std::uint64_t ago_ms = 0;
  };

  // Takes as much as it can from both.
  static std::uint64_t offset(std::uint64_t& one, std::uint64_t& other) {
    const std::uint64_t both = std::min(one, other);
    one -= both;
    other -= both;
    return both;
  }

  void add(Recent& to, std::uint64_t size) const {
    if (size > 0) to = {to.size + size, ago_ms_};
  }
  void pass_to(std::uint64_t ago_ms) {
    ago_ms_ = ago_ms;
    if (made_up_.ago_ms > ago_ms + kDrainFollowsWithinMs) made_up_ = {};
    if (vacant_.ago_ms > ago_ms + kSuccessorFollowsWithinMs) vacant_ = {};
  }
  void on_death(std::uint64_t size) {
    if (lost_ == 0) first_death_ago_ms_ = ago_ms_;
    lost_ += size;
  }
  void on_drain(std::uint64_t size) {
    lost_ += offset(size, made_up_.size);
    // A replica dies some time after it was last heard, so a drain just then may have come first.
    if (lost_ > 0 && first_death_ago_ms_ > ago_ms_ + kUnheardAfterMs) add(vacant_, size);
  }
  void on_arrival(std::uint64_t size) {
    offset(size, vacant_.size);
    add(made_up_, offset(size, lost_));
  }

  std::uint64_t ago_ms_ = 0;
  std::uint64_t lost_ = 0;
  std::uint64_t first_death_ago_ms_ = 0;  // Of those that make up `lost_`.
  Recent made_up_;
  Recent vacant_;  // By drains since a death.
};

// The most that replicas could lend a site. Its own pool has no cap, and needs one slot to start.
double most_elastic_slots(const States& states) {
  double cap = wire::kMostSiteSlots, taken = 0;
  for (const RelayState& relay : states.relays()) {
    if (relay.site().has_max_slots()) cap = relay.site().max_slots();
    for (const ServerState& server : relay.servers()) {
      if (!server.shared() && !server.pool().empty()) return wire::kMostSiteSlots;
      if (server.shared() && server.pool().empty()) taken += lent_by(server);
    }
  }
  return std::max(cap - taken, 1.0);
}

}  // namespace

std::string pool_of(const ServerState& server) {
  if (!server.pool().empty()) return as_text(server.pool());
  return server.shared() ? "(shared)" : "(own)";
}

bool is_loss_open(Servers replicas) { return Loss(replicas, &ServerState::slots).is_open(); }

std::map<std::string, PoolSums> pools_of(Servers servers) {
  std::map<std::string, PoolSums> pools;
  std::map<std::string, std::vector<const ServerState*>> replicas;
  for (const ServerState* server : servers) {
    if (!server->pool().empty()) replicas[pool_of(*server)].push_back(server);
    if (server->leaving()) continue;
    PoolSums& pool = pools[pool_of(*server)];
    pool.shared |= server->shared();
    if (is_silent(*server)) continue;
    ++pool.servers;
    pool.slots += server->slots();
  }
  for (auto& [name, pool] : pools) {
    pool.lost = Loss(replicas[name], &ServerState::slots).lost();
    if (pool.lost > 0) pool.lost_servers = Loss(replicas[name], [](auto&) { return 1; }).lost();
  }
  return pools;
}

void add_loans(const States& states, std::map<std::string, PoolSums>& pools) {
  for (const RelayState& relay : states.relays()) {
    for (const ServerState& server : relay.servers()) {
      const auto pool = pools.find(pool_of(server));
      if (pool == pools.end()) continue;
      pool->second.lent += lent_by(server);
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

bool tells_demand(const States& states) {
  const auto tells = [](const RelayState& relay) {
    return !relay.wanted().empty() || std::ranges::none_of(relay.robots(), wants_to_move);
  };
  return !states.relays().empty() && unseen_relays(states).empty() &&
         std::ranges::all_of(states.relays(), tells);
}

std::map<std::string, SlotsWanted> slots_wanted(const States& states) {
  std::map<std::string, SlotsWanted> wanted{{"any", {}}};
  std::map<std::string, double> heard, serving, fixed;
  SlotsWanted unpinned;
  for (const RelayState& relay : states.relays()) {
    for (const Wanted& some : relay.wanted()) {
      SlotsWanted& sum =
          some.model_version().empty() ? unpinned : wanted[as_text(some.model_version())];
      sum.all += some.slots();
      sum.elastic += some.of_replicas();
    }
    for (const ServerState& server : relay.servers()) {
      if (server.model_version().empty() || is_silent(server) || server.leaving()) continue;
      const std::string version = as_text(server.model_version());
      // More replicas would be behind the same path as one whose calls are late on their way.
      const bool serves = health_of(server) == 0 || health_of(server) == kLate;
      heard[version] += server.slots();
      serving[version] += serves ? server.slots() : 0;
      if (serves && server.pool().empty()) fixed[version] += lent_by(server);
    }
  }
  const auto sum_of = [](const std::map<std::string, double>& by_version) {
    double sum = 0;
    for (const auto& [version, slots] : by_version) sum += slots;
    return sum;
  };
  // Or a bad spell of every server would scale their pool to nothing.
  if (sum_of(serving) == 0) serving = heard;
  const double all_serving = sum_of(serving);
  if (all_serving == 0) wanted["any"].all += unpinned.all;
  for (const auto& [version, slots] : serving) {
    const double share = slots / std::max(all_serving, 1.0);
    wanted[version].all += unpinned.all * share;
    wanted[version].elastic += unpinned.elastic * share;
  }
  double elastic = 0;
  for (auto& [version, slots] : wanted) {
    elastic += slots.elastic = std::max(slots.elastic, slots.all - fixed[version]);
  }
  const double most = most_elastic_slots(states);
  for (auto& [version, slots] : wanted) slots.elastic *= most / std::max(elastic, most);
  return wanted;
}

}  // namespace leash::ops
