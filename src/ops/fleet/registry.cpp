#include "ops/fleet/registry.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/time.h"
#include "ops/fleet/pools.h"
#include "ops/fleet/trouble.h"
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
// Another relay may have missed the drain, and lists the server for a few seconds more.
constexpr Duration kDrainToldFor = 30s;
constexpr std::uint64_t kLongestKnownMs = 24h * 3650 / 1ms;
constexpr Duration kRatesLast = 3s;
constexpr Duration kDoubledFor = 30s;
// How far two relays' accounts of one moment can differ: a round's patience, and a snapshot's life.
constexpr Duration kAccountsDiffer = 1s;
constexpr Duration kClearlyLater = 500ms;
constexpr Duration kDeadBootHeardFor = 3500ms;
constexpr std::size_t kRunsRemembered = 4;
// Of the restarts between all the runs that are remembered. No person is so quick.
constexpr Duration kRestartsWithin = 30s;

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
  if (now.has_measured_mm()) {
    rates.set_measured_m_s(
        static_cast<float>(since(&wire::Telemetry::measured_mm) / 1e3 / seconds));
  }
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
  return std::tuple(server.doubled(), !unheard, unheard ? heard : Instant(), server.leaving(),
                    server.loan_is_new() ? 0 : lent_by(server), server.health(),
                    server.latency_ms());
}

// Until this boot has driven a metre, or has outlasted the two before it.
bool keeps_restarting(Instant now, const Registry::Robot& robot) {
  const auto& runs = robot.runs;
  if (runs.size() < kRunsRemembered || robot.state.telemetry().driven_mm() >= 1000) return false;
  if (now - runs[1].first_heard < kRestartsWithin) return true;
  const Duration two_boots = runs.back().first_heard - runs[1].first_heard;
  const bool all_crashed = robot.clean_exit < runs.front().first_heard;
  return all_crashed && two_boots < kMissedFor && now - runs.back().first_heard < two_boots;
}

// Such a robot is not taken to be well just because its relay has gone out of sight.
bool stood_in_trouble(const RobotState& robot) {
  return (robot.motion() == wire::HALTED && !is_brief_stop(robot)) ||
         (robot.motion() == wire::WAITING && robot.cause() > wire::NO_TURN);
}
bool stood_in_trouble(const ServerState& /*server*/) { return false; }

}  // namespace

std::set<std::string_view> unseen_relays(const States& states) {
  std::set<std::string_view> names;
  for (const RelayState& relay : states.relays()) {
    for (const wire::RelayAddress& other : relay.directory()) names.insert(other.name());
  }
  for (const RelayState& relay : states.relays()) names.erase(relay.name());
  return names;
}

std::vector<std::string_view> unheard_among(std::set<std::string_view> relays,
                                            const States& states) {
  for (const RelayState& relay : states.relays()) {
    for (const wire::RelayAddress& other : relay.directory()) {
      relays.erase(other.name());
      relays.erase(other.address());
    }
  }
  return {relays.begin(), relays.end()};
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
  // Such a robot may well be at a hub that has not answered.
  if (!partial && states.silent().empty()) take_unlinked(states);
  forget(states, partial);
  // A server that has come back as a shadow is not missing.
  for (const RelayState& relay : states.relays()) {
    for (const ShadowServer& shadow : relay.shadow_servers()) {
      const auto was = servers_.find(shadow.name());
      if (was != servers_.end() && was->second.listed != now) servers_.erase(was);
    }
  }

  for (auto& [name, robot] : robots_) {
    robot.state.set_silent_ms((now - robot.heard) / 1ms);
    robot.state.set_doubled(now < robot.doubled_until);
    if (keeps_restarting(now, robot)) robot.state.set_restarts(true);
    const std::uint32_t said_ms =
        std::max(robot.state.halted_ms(), robot.state.telemetry().halted_ms());
    robot.state.set_halted_ms(
        lasted_ms(now, robot.state.motion() == wire::HALTED, said_ms, robot.halted_since));
  }
  for (auto& [name, server] : servers_) {
    server.state.set_silent_ms((now - server.heard) / 1ms);
    std::erase_if(server.running, [&](auto& one) { return one.second.second != now; });
    const auto has_lasted = [&](auto& one) { return now - one.second.first > kDeadBootHeardFor; };
    if (std::ranges::count_if(server.running, has_lasted) > 1) server.state.set_doubled(true);
    // A drain is never undone, whichever relay missed it.
    const std::uint64_t boot = server.state.boot();
    std::erase_if(server.drained_boots, [&](std::uint64_t one) { return one == 0 || one != boot; });
    if (!server.drained_boots.empty()) server.state.set_leaving(true);
    server.state.set_unwell_ms(
        lasted_ms(now, server.state.health() != 0, server.state.unwell_ms(), server.unwell_since));
    const Duration known = std::min(server.state.known_ms(), kLongestKnownMs) * 1ms;
    server.first_heard = std::min({server.first_heard, server.heard, now - known});
    server.state.set_known_ms((now - server.first_heard) / 1ms);
  }
  forget_replicas();
}

// Sign-offs come first, so that no other word on that boot counts, however late it seems.
// A hub's file may be far older than it seems, so it can neither sign off another boot, nor bring
// back one that has ended.
void Registry::take_unlinked(const States& states) {
  using Boot = std::pair<std::string_view, std::uint64_t>;
  std::set<Boot> open;
  std::set<Boot> ended;
  for (const auto& [name, robot] : robots_)
    (robot.state.has_sign_off() ? ended : open).emplace(name, robot.state.boot());
  for (const RelayState& hub : states.relays()) {
    for (const wire::OrderReport::Robot& gone : hub.unlinked())
      (gone.signed_off() || gone.elsewhere() ? ended : open).emplace(gone.name(), gone.boot());
  }
  std::set<std::string_view> lost;
  for (const Boot& boot : open) {
    if (!ended.contains(boot)) lost.insert(boot.first);
  }
  for (const bool signed_off : {true, false}) {
    for (const RelayState& hub : states.relays()) {
      for (const wire::OrderReport::Robot& gone : hub.unlinked()) {
        if (gone.signed_off() != signed_off || (gone.elsewhere() && !signed_off)) continue;
        if (gone.from_file() &&
            (signed_off ? lost.contains(gone.name()) : ended.contains({gone.name(), gone.boot()})))
          continue;
        RobotState robot;
        robot.set_name(gone.name());
        robot.set_boot(gone.boot());
        robot.set_silent_ms(std::max(gone.silent_ms(), kUnheardAfterMs + 1));
        robot.set_from_file(gone.from_file());
        robot.set_motion(wire::WAITING);  // It may have had a task.
        if (signed_off) robot.mutable_sign_off();
        take(hub.name(), robot, false);
      }
    }
  }
}

// Those that have gone are kept only as evidence that their pool has yet to make up for a death.
void Registry::forget_replicas() {
  std::map<std::string, std::vector<const ServerState*>> pools;
  for (const auto& [name, server] : servers_) {
    if (!server.state.pool().empty()) pools[server.state.pool()].push_back(&server.state);
  }
  std::set<std::string> whole;
  for (const auto& [pool, replicas] : pools) {
    if (!is_loss_open(replicas)) whole.insert(pool);
  }
  std::erase_if(servers_, [&](const auto& entry) {
    const Server& server = entry.second;
    return !server.state.pool().empty() && server.listed != now_ &&
           health_of(server.state) == kServerUnheard && whole.contains(server.state.pool()) &&
           (!server.state.leaving() || now_ - server.heard > kDrainToldFor);
  });
}

void Registry::note_drains(const std::set<std::uint64_t>& boots) {
  for (auto& [name, server] : servers_) {
    if (boots.contains(server.state.boot())) server.drained_boots.insert(server.state.boot());
  }
}

// After a failover two relays list the robot for a while, and the new one lacks its telemetry.
void Registry::take(const std::string& relay, const RobotState& state, bool listed) {
  const Instant heard = now_ - state.silent_ms() * 1ms;
  const auto [found, added] = robots_.try_emplace(state.name());
  Robot& robot = found->second;
  if (state.has_clean_exit_ms())
    robot.clean_exit = std::max(robot.clean_exit, now_ - state.clean_exit_ms() * 1ms);
  if (!added && !listed && heard < robot.heard + kAccountsDiffer) return;
  if (listed && shows_doubling(robot, relay, state)) robot.doubled_until = now_ + kDoubledFor;
  const bool same_boot = !added && robot.state.boot() == state.boot();
  const auto rank = [](const RobotState& one) {
    return std::pair(one.has_sign_off(), one.epoch());
  };
  if (same_boot && rank(state) < rank(robot.state)) return;
  if (!added && !same_boot && heard < robot.heard) return;
  // A relay keeps what it last knew of a robot that has signed off or gone.
  if (state.doubled() && !state.has_sign_off() && is_heard(state))
    robot.doubled_until = std::max(robot.doubled_until, now_ + kRatesLast);

  RobotState last = state;
  last.Swap(&robot.state);
  robot.relay = relay;
  robot.heard = heard;
  robot.out_of_sight = kNever;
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

// A relay that was held up takes a dead boot's last heartbeats for new ones. So one report proves
// nothing: each boot must have gone on running after the other began, or they must have taken turns
// on one relay.
bool Registry::shows_doubling(Robot& robot, const std::string& relay,
                              const RobotState& state) const {
  const Instant heard = now_ - state.silent_ms() * 1ms;
  const std::uint64_t ticks = state.telemetry().ticks();
  auto run = std::ranges::find(robot.runs, state.boot(), &Run::boot);
  if (run == robot.runs.end()) {
    if (robot.runs.size() == kRunsRemembered) robot.runs.erase(robot.runs.begin());
    run = robot.runs.insert(robot.runs.end(),
                            {.boot = state.boot(), .first_heard = heard, .ticks = ticks});
  }
  const bool advances = ticks > run->ticks && heard > run->heard + kClearlyLater;
  if (advances) {
    run->ran_at = std::exchange(run->heard, heard);
    run->ticks = ticks;
  }
  const bool doubled = std::ranges::any_of(robot.runs, [&](const Run& other) {
    if (other.boot == run->boot) return false;
    if (run->relay == relay && other.relay == relay && run->listed < other.listed &&
        other.listed < now_) {
      return true;
    }
    return advances && now_ - other.heard < kRatesLast &&
           std::min(run->ran_at, other.ran_at) >
               std::max(run->first_heard, other.first_heard) + kClearlyLater;
  });
  run->relay = relay;
  run->listed = now_;
  run->is_heard = is_heard(state);
  return doubled;
}

void Registry::take(const std::string& relay, const ServerState& state, bool listed) {
  const Instant heard = now_ - state.silent_ms() * 1ms;
  const auto [found, added] = servers_.try_emplace(state.name());
  Server& server = found->second;
  if (listed && !state.leaving() && state.boot() != 0 && health_of(state) != kServerUnheard) {
    server.running.try_emplace(state.boot(), now_, now_).first->second.second = now_;
  }
  if (state.leaving()) server.drained_boots.insert(state.boot());
  if (server.listed == now_ ? authority(state, heard) <= authority(server.state, server.heard)
                            : !added && heard + (listed ? kAccountsDiffer : 0s) < server.heard) {
    return;
  }
  static_cast<Entry<ServerState>&>(server) = {state, relay, heard, listed ? now_ : server.listed};
}

void Registry::forget(const States& states, bool partial) {
  std::set<std::string_view> answered;
  for (const RelayState& relay : states.relays()) answered.insert(relay.name());
  const std::set<std::string_view> unseen = unseen_relays(states);
  // A node that was known to be gone is not explained away by any relay's coming or going.
  const auto elsewhere = [&](auto& node, bool was_gone) {
    if (!partial || !unseen.contains(node.relay)) {
      node.out_of_sight = kNever;
      return partial && answered.contains(node.relay) && !was_gone &&
             now_ - node.heard > kMoveTakes;
    }
    if (!was_gone && !stood_in_trouble(node.state))
      node.out_of_sight = std::min(node.out_of_sight, now_);
    return node.out_of_sight < now_ - kRelayDropsOut;
  };
  const auto drop = [&](auto& nodes, const auto& was_gone, Duration missed_for) {
    for (auto next = nodes.begin(); next != nodes.end();) {
      auto& node = next->second;
      const bool over = node.listed != now_ &&
                        (elsewhere(node, was_gone(node.state)) || now_ - node.heard > missed_for);
      next = over ? nodes.erase(next) : std::next(next);
    }
  };
  drop(robots_, std::not_fn(is_heard), kMissedFor);
  for (auto& [name, robot] : robots_) {
    robot.state.set_out_of_sight(unseen.contains(robot.relay) &&
                                 (is_heard(robot.state) || robot.state.out_of_sight()));
  }
  const bool needed = std::ranges::any_of(states.relays(), &RelayState::short_of_slots);
  drop(
      servers_, [](const ServerState& server) { return health_of(server) == kServerUnheard; },
      needed ? kNeededServerMissedFor : kMissedFor);
}

bool Registry::suspects_doubling() const {
  const auto is_running = [&](const Run& run) { return run.listed == now_ && run.is_heard; };
  const auto robot = [&](const Robot& one) {
    return !one.state.doubled() && std::ranges::count_if(one.runs, is_running) > 1;
  };
  const auto server = [](const Server& one) {
    return !one.state.doubled() && one.running.size() > 1;
  };
  return std::ranges::any_of(std::views::values(robots_), robot) ||
         std::ranges::any_of(std::views::values(servers_), server);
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
