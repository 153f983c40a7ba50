#include "ops/fleet/overview.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace leash::ops {
namespace {

// A few robots have always just arrived. They are taken to be like the rest.
constexpr double kLeastRatedShare = 0.9;
// Robots look for a relay that has started within this time.
constexpr std::uint64_t kRelayFoundMs = 10'000;
constexpr double kLeastChance = 1e-3;
constexpr double kRelaysOfARobot = 2;
constexpr std::size_t kRelaysOfAServer = 4;
constexpr std::size_t kLongestWaits = 5;
constexpr std::uint32_t kSlowedBy = 2;
// Less than this is a busy host, and costs no metres.
constexpr std::uint32_t kLeastSlowedMs = 50;

Figures figures_of(const Registry& registry, bool any_unheard) {
  double heard = 0, rated = 0, metres_per_s = 0, wanting = 0, fresh = 0;
  std::vector<std::uint32_t> waits_ms;
  Figures figures;
  for (const auto& [name, entry] : registry.robots()) {
    const RobotState& robot = entry.state;
    // It had somewhere to go, and no plan can reach it.
    if (state_of(robot) == kUnheard && !robot.out_of_sight() && robot.motion() != wire::PARKED)
      ++wanting;
    if (!is_heard(robot)) continue;
    ++heard;
    if (robot.telemetry().timed_stops() > 0) {
      figures.slowest_stop_s =
          std::max(figures.slowest_stop_s.value_or(0), robot.telemetry().slowest_stop_ms() / 1e3);
    }
    if (wants_to_move(robot)) waits_ms.push_back(robot.waited_ms());
    if (!robot.has_rates()) continue;
    ++rated;
    metres_per_s += speed_of(robot);
    wanting += robot.rates().wanting_share();
    fresh += robot.rates().fresh_share();
  }
  if (heard == 0 && any_unheard) return figures;
  std::ranges::sort(waits_ms);
  figures.wait_max_s = waits_ms.empty() ? 0 : waits_ms.back() / 1e3;
  figures.wait_p50_s = waits_ms.empty() ? 0 : waits_ms[(waits_ms.size() - 1) / 2] / 1e3;
  if (rated < kLeastRatedShare * heard) return figures;
  figures.metres_per_s = rated == 0 ? 0 : metres_per_s * heard / rated;
  if (wanting > 0) figures.fresh_share = std::min(fresh / wanting, 1.0);
  return figures;
}

// To two digits: it is no more exact, and should not change with every look.
std::size_t roughly(double count) {
  const double unit = std::pow(10, std::max(std::floor(std::log10(count)) - 1, 0.0));
  return std::llround(std::ceil(count / unit) * unit);
}

std::optional<Slowdown> slowdown_of(const std::vector<const ServerState*>& servers) {
  std::vector<std::pair<std::uint32_t, std::uint32_t>> slowed;
  std::size_t timed = 0;
  for (const ServerState* server : servers) {
    if (health_of(*server) == kServerUnheard || server->best_latency_ms() == 0) continue;
    ++timed;
    const std::uint32_t best_ms = server->best_latency_ms();
    if (server->latency_ms() < std::max(kSlowedBy * best_ms, best_ms + kLeastSlowedMs)) continue;
    slowed.emplace_back(server->latency_ms(), best_ms);
  }
  if (slowed.empty() || 2 * slowed.size() < timed) return std::nullopt;
  std::ranges::sort(slowed);
  const auto [now_ms, best_ms] = slowed[slowed.size() / 2];
  return Slowdown{slowed.size(), now_ms, best_ms};
}

bool hears_nobody(const RelayState& relay) {
  const auto is_unheard = [](const ServerState& one) { return health_of(one) == kServerUnheard; };
  return relay.directory_size() <= 1 && relay.standbys() == 0 &&
         std::ranges::none_of(relay.robots(), is_heard) &&
         std::ranges::all_of(relay.servers(), is_unheard);
}

ShortPool short_pool_of(const Overview& fleet) {
  ShortPool pool;
  double lent = 0, wanted = 0;
  for (const RelayState& relay : fleet.states.relays()) {
    double its = 0;
    for (const ServerState& server : relay.servers())
      its += health_of(server) == 0 ? lent_by(server) : 0;
    lent += its;
    wanted += std::max<double>(its, relay.shortage().slots_wanted());
    pool.level = std::max(pool.level, relay.shortage().level());
    pool.s_per_metre = std::max<double>(pool.s_per_metre, relay.shortage().s_per_metre());
  }
  for (const ServerState* server : fleet.servers) {
    if (health_of(*server) != 0) continue;
    ++pool.servers;
    pool.slots += server->slots();
    pool.slots_configured += std::max(server->slots(), server->slots_configured());
  }
  const bool mixed = fleet.served && fleet.served->size() > 1;
  std::map<std::uint32_t, int> expiries;
  auto& waits = pool.longest_waits;
  for (const auto& [name, robot] : fleet.registry.robots()) {
    if (!wants_to_move(robot.state) || robot.state.cause() > wire::NO_TURN) continue;
    waits.push_back(&robot.state);
    ++pool.wanting;
    if (waits_for_slot(robot.state)) ++pool.waiting;
    const std::string& pin = robot.state.model_version();
    if (mixed && !pin.empty() && robot.state.cause() == wire::NO_TURN &&
        !robot.state.on_fallback()) {
      pool.waiting_pins.insert(pin);
    }
    const std::uint32_t expiry = robot.state.telemetry().expire_after_ms();
    if (++expiries[expiry] > expiries[pool.expire_after_ms]) pool.expire_after_ms = expiry;
  }
  // The estimate takes every server to be as good as any other for every robot.
  if (lent > 0 && wanted > lent && fleet.unseen.empty() && pool.waiting_pins.empty() &&
      !pool.withholds_slots()) {
    pool.servers_wanted = roughly(static_cast<double>(pool.servers) * wanted / lent);
  }
  std::ranges::stable_sort(waits, std::greater(), &RobotState::waited_ms);
  waits.resize(std::min(waits.size(), kLongestWaits));
  return pool;
}

}  // namespace

Overview::Overview(const States& round, const Registry& all, std::string watched_as,
                   const SharedServers& shared)
    : states(round), registry(all), site(std::move(watched_as)), unseen(unseen_relays(round)) {
  if (unseen.empty() && states.customer().empty()) served = versions_in(states);

  std::map<std::string_view, std::size_t> steered;
  std::map<std::string_view, std::string_view> zones;
  for (const RelayState& relay : states.relays()) zones[relay.name()] = relay.zone();
  // By zone, those that hold the links of their choice. Two with one key take each other's, and a
  // customer's robots choose together.
  std::map<std::string_view, std::set<std::string_view>> settled;
  int lacking_over_rest = 0;
  for (const auto& [name, robot] : registry.robots()) {
    if (wants_to_move(robot.state)) lacking_over_rest += robot.state.air_lacking() > 0 ? 1 : -1;
    ++robots_by_state[state_of(robot.state)];
    if (is_heard(robot.state)) ++steered[robot.relay];
    if (is_heard(robot.state) && !robot.state.doubled()) {
      const std::string_view zone = zones[robot.relay];
      const std::string_view customer = zone.empty() ? "" : customer_of(robot.state.name());
      settled[zone].insert(customer.empty() ? name : customer);
    }
    if (should_work(robot.state)) ++robots_with_tasks;
    for (bool worst = true; Trouble & trouble : troubles_of(robot.state, served)) {
      (std::exchange(worst, false) ? troubles : lesser_troubles).push_back(std::move(trouble));
    }
  }
  std::ranges::stable_sort(troubles, {}, [](const Trouble& one) {
    const bool queues = one.kind == Trouble::kStuck;
    return std::pair(one.kind,
                     queues ? -std::int64_t{one.robot->telemetry().plea().waited_s()} : 0);
  });
  lacks_air = lacking_over_rest > 0;

  robots = registry.robots().size() - robots_by_state[kSignedOff];
  if (!states.relays().empty()) figures = figures_of(registry, robots_by_state[kUnheard] > 0);

  const std::size_t up = states.relays().size() + unseen.size();
  const bool any_hears = !std::ranges::all_of(states.relays(), hears_nobody);
  for (const RelayState& relay : states.relays()) {
    const std::size_t its = steered[relay.name()];
    const std::size_t in_use = up - std::ranges::count_if(states.relays(), [&](auto& other) {
                                 return in_reserve(other) || other.zone() != relay.zone();
                               });
    const double passed_over =
        1 - kRelaysOfARobot / std::max(static_cast<double>(in_use), kRelaysOfARobot);
    const bool found = relay.up_ms() > kRelayFoundMs && !relay.duty_is_new() && !relay.just_woke();
    relays.push_back({&relay, its,
                      its + relay.standbys() == 0 &&
                          std::ranges::none_of(relay.robots(), is_heard) && relay.open() &&
                          !in_reserve(relay) && found &&
                          std::pow(passed_over, settled[relay.zone()].size()) < kLeastChance,
                      any_hears && hears_nobody(relay) && !relay.draining() &&
                          relay.up_ms() > kRelayFoundMs && !relay.just_woke()});
  }

  std::vector<const ServerState*> remembered;
  // A server leaves a relay without a word.
  const bool may_be_elsewhere = !unseen.empty() && up > kRelaysOfAServer;
  for (const auto& [name, server] : registry.servers()) {
    const bool unheard = ops::health_of(server.state) == kServerUnheard;
    if (unheard && may_be_elsewhere) continue;
    remembered.push_back(&server.state);
    if (server.state.leaving()) continue;
    if (!unheard || server.state.pool().empty()) servers.push_back(&server.state);
  }
  pools = pools_of(remembered);
  add_loans(states, pools);
  slowdown = slowdown_of(servers);
  const auto is_well = [](const ServerState* server) { return ops::health_of(*server) == 0; };
  if (std::ranges::any_of(states.relays(), &RelayState::short_of_slots) &&
      std::ranges::any_of(servers, is_well)) {
    short_pool = short_pool_of(*this);
  }
  line = line_to(remembered, states, shared, short_pool.has_value());
}

std::size_t Overview::health_of(const ServerState& server) const {
  const std::size_t health = ops::health_of(server);
  return health == kSlow && lacks_air ? kLate : health;
}

}  // namespace leash::ops
