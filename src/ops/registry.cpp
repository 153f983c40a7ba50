#include "ops/registry.h"

#include <algorithm>
#include <tuple>

#include "base/time.h"
#include "ops/names.h"

namespace leash::ops {
namespace {

constexpr Duration kMissedFor = 1h;
// While the pool is short, a dead server must not come to pass for ordinary turn-taking.
constexpr Duration kNeededServerMissedFor = 24h;
// By then a dead relay has left the others' directories.
constexpr Duration kRelayDropsOut = 10s;
// Until a robot's new relay lists it. It must be less than it takes to count as unheard.
constexpr Duration kMoveTakes = 1500ms;
constexpr Duration kRatesLast = 3s;
constexpr Duration kDoubledFor = 30s;
// How far two relays' accounts of one moment can differ: a round's patience, and a snapshot's life.
constexpr Duration kAccountsDiffer = 1s;

// None unless `now` is the later report. No figure can exceed what the robot can do, because
// distance and time come from the same ticks.
std::optional<Rates> rates_between(const wire::Telemetry& then, const wire::Telemetry& now) {
  const auto since = [&](std::uint64_t (wire::Telemetry::*count)() const) {
    return static_cast<double>((now.*count)() - std::min((then.*count)(), (now.*count)()));
  };
  const double wanting = since(&wire::Telemetry::wanting_ticks);
  const double ticks = since(&wire::Telemetry::ticks);
  if (ticks == 0) return std::nullopt;
  const double seconds = ticks * to_seconds(kTickPeriod);
  Rates rates;
  rates.set_metres_per_s(static_cast<float>(since(&wire::Telemetry::driven_mm) / 1e3 / seconds));
  rates.set_wanting_share(static_cast<float>(wanting / ticks));
  rates.set_fresh_share(static_cast<float>(since(&wire::Telemetry::fresh_ticks) / ticks));
  return rates;
}

// For how long something has been so, by this registry's own watch or by a relay's `said_ms`.
std::uint32_t lasted_ms(Instant now, bool is_so, std::uint32_t said_ms,
                        std::optional<Instant>& since) {
  since = is_so ? std::optional(std::min(since.value_or(now), now - said_ms * 1ms)) : std::nullopt;
  return (now - since.value_or(now)) / 1ms;
}

// Of the relays that hear a server, the one that has borrowed most from it knows it best.
auto authority(const ServerState& server, Instant heard) {
  const bool unheard = health_of(server) == kServerUnheard;
  return std::tuple(!unheard, unheard ? heard : Instant(), server.leaving(),
                    server.loan_is_new() ? 0 : server.lent(), server.health(), server.latency_ms());
}

}  // namespace

std::set<std::string_view> unseen_relays(const States& states) {
  std::set<std::string_view> names;
  for (const RelayState& relay : states.relays()) {
    for (const wire::RelayAddress& other : relay.directory()) names.insert(other.name());
  }
  for (const RelayState& relay : states.relays()) names.erase(relay.name());
  return names;
}

void Registry::update(Instant now, const States& states, bool partial) {
  now_ = now;
  const auto take_all = [&](const std::string& relay, const auto& lists, bool listed) {
    for (const RobotState& robot : lists.robots()) take(relay, robot, listed);
    for (const ServerState& server : lists.servers()) take(relay, server, listed);
  };
  for (const RelayState& relay : states.relays()) {
    take_all(relay.name(), relay, true);
    for (const RobotState& robot : relay.signed_off()) take(relay.name(), robot, true);
  }
  for (const RelayState& relay : states.relays()) take_all(relay.name(), relay.missing(), false);
  for (const Missing& missing : states.missing()) take_all(missing.relay(), missing, false);
  forget(states, partial);

  for (auto& [name, robot] : robots_) {
    robot.state.set_silent_ms((now - robot.heard) / 1ms);
    robot.state.set_doubled(now < robot.doubled_until);
    robot.state.set_halted_ms(lasted_ms(now, robot.state.motion() == wire::HALTED,
                                        robot.state.halted_ms(), robot.halted_since));
  }
  for (auto& [name, server] : servers_) {
    server.state.set_silent_ms((now - server.heard) / 1ms);
    server.state.set_unwell_ms(
        lasted_ms(now, server.state.health() != 0, server.state.unwell_ms(), server.unwell_since));
  }
}

// After a failover two relays list the robot for a while, and the new one lacks its telemetry.
void Registry::take(const std::string& relay, const RobotState& state, bool listed) {
  const Instant heard = now_ - state.silent_ms() * 1ms;
  const auto [found, added] = robots_.try_emplace(state.name());
  Robot& robot = found->second;
  if (!added && !listed && heard < robot.heard + kAccountsDiffer) return;
  const bool same_boot = !added && robot.state.boot() == state.boot();
  const auto rank = [](const RobotState& one) {
    return std::pair(one.has_sign_off(), one.epoch());
  };
  if (same_boot && rank(state) < rank(robot.state)) return;
  if (!added && !same_boot) {
    // A boot that a restart ended is never heard again.
    if (state.boot() == robot.earlier_boot && heard > robot.boot_heard + kAccountsDiffer) {
      robot.doubled_until = now_ + kDoubledFor;
    }
    if (heard < robot.heard) {
      robot.earlier_boot = state.boot();
      return;
    }
    if (state.boot() != robot.earlier_boot) robot.boot_heard = heard;
    robot.earlier_boot = robot.state.boot();
  }
  if (added) robot.boot_heard = heard;
  if (state.doubled()) robot.doubled_until = std::max(robot.doubled_until, now_ + kRatesLast);

  RobotState last = state;
  last.Swap(&robot.state);
  robot.relay = relay;
  robot.heard = heard;
  if (listed) robot.listed = now_;
  if (!same_boot) robot.reported = now_;
  if (!same_boot || !last.has_telemetry()) return;

  if (!state.has_telemetry()) robot.state.set_allocated_telemetry(last.release_telemetry());
  const auto rates =
      state.has_telemetry() ? rates_between(last.telemetry(), state.telemetry()) : std::nullopt;
  if (rates) robot.reported = now_;
  if (state.has_rates()) return;
  if (rates) {
    *robot.state.mutable_rates() = *rates;
  } else if (now_ - robot.reported > kRatesLast) {
    robot.state.mutable_rates()->Clear();
  } else {
    robot.state.set_allocated_rates(last.release_rates());
  }
}

void Registry::take(const std::string& relay, const ServerState& state, bool listed) {
  const Instant heard = now_ - state.silent_ms() * 1ms;
  const auto [found, added] = servers_.try_emplace(state.name());
  Server& server = found->second;
  if (server.listed == now_ ? authority(state, heard) <= authority(server.state, server.heard)
                            : !added && heard + (listed ? kAccountsDiffer : 0s) < server.heard) {
    return;
  }
  server = {{state, relay, heard, listed ? now_ : server.listed}, server.unwell_since};
}

void Registry::forget(const States& states, bool partial) {
  std::set<std::string_view> answered;
  for (const RelayState& relay : states.relays()) answered.insert(relay.name());
  const std::set<std::string_view> unseen = unseen_relays(states);
  const auto elsewhere = [&](const auto& node, bool was_silent) {
    if (!partial) return false;
    if (answered.contains(node.relay)) return !was_silent && now_ - node.heard > kMoveTakes;
    return unseen.contains(node.relay) && now_ - node.heard > kRelayDropsOut;
  };
  std::erase_if(robots_, [&](const auto& entry) {
    const Robot& robot = entry.second;
    if (robot.listed == now_) return false;
    return elsewhere(robot, state_of(robot.state) == kUnheard) || now_ - robot.heard > kMissedFor;
  });
  const bool needed = std::ranges::any_of(states.relays(), &RelayState::short_of_slots);
  std::erase_if(servers_, [&](const auto& entry) {
    const Server& server = entry.second;
    if (server.listed == now_) return false;
    return elsewhere(server, health_of(server.state) == kServerUnheard) ||
           now_ - server.heard > (needed ? kNeededServerMissedFor : kMissedFor);
  });
}

std::map<std::string, Missing> Registry::missing() const {
  std::map<std::string, Missing> by_relay;
  for (const auto& [name, robot] : robots_) {
    if (robot.listed != now_) *by_relay[robot.relay].add_robots() = robot.state;
  }
  for (const auto& [name, server] : servers_) {
    if (server.listed != now_) *by_relay[server.relay].add_servers() = server.state;
  }
  for (auto& [relay, missing] : by_relay) missing.set_relay(relay);
  return by_relay;
}

}  // namespace leash::ops
