#include "ops/picture.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/time.h"
#include "ops/names.h"
#include "ops/trouble.h"

namespace leash::ops {
namespace {

constexpr Duration kForgetAfter = 1h;
constexpr std::size_t kSamples = 600;
// Robots report about once a second, so a rate over one round would jump about.
constexpr std::size_t kRateRounds = 2;
constexpr std::size_t kMostNamed = 20;

double rounded(double value, double parts = 100) { return std::round(value * parts) / parts; }

Json or_null(const std::optional<double>& value) {
  return value ? Json(rounded(*value, 1000)) : Json();
}

Json refusals_by_reason(const auto& counts) {
  Json by_reason = Json::object();
  for (std::size_t i = 0; const std::uint64_t count : counts) {
    if (count > 0) by_reason[word_for(guard::kRefusalNames, i)] = count;
    ++i;
  }
  return by_reason;
}

// Those that are up, by the others' account, but did not answer or were not asked.
std::size_t unseen_relays(const States& states) {
  std::set<std::string_view> names;
  for (const RelayState& relay : states.relays()) {
    for (const wire::RelayAddress& other : relay.directory()) names.insert(other.name());
  }
  for (const RelayState& relay : states.relays()) names.erase(relay.name());
  return names.size();
}

}  // namespace

void Picture::update(Instant now, double unix_s, Round round) {
  round_ = std::move(round);
  for (const RelayState& relay : round_.states.relays()) {
    for (const RobotState& robot : relay.robots()) take_robot(now, relay.name(), robot);
  }
  // A robot that was well when last listed may have moved to a relay that cannot be seen.
  const bool partial = unseen_relays(round_.states) > 0;
  std::erase_if(robots_, [&](const auto& entry) {
    const Robot& robot = entry.second;
    const bool elsewhere = partial && robot.listed != now && state_of(robot.state) != kUnheard;
    return elsewhere || now - robot.heard > kForgetAfter;
  });
  for (auto& [name, robot] : robots_) {
    robot.state.set_silent_ms((now - robot.heard) / 1ms);
    odometer_.see(robot.state);
  }
  odometer_.end_round();
  add_sample(now, unix_s);
}

// After a failover two relays list the robot for a while, and the new one lacks its telemetry.
void Picture::take_robot(Instant now, const std::string& relay, const RobotState& state) {
  const Instant heard = now - state.silent_ms() * 1ms;
  const auto [found, added] = robots_.try_emplace(state.name());
  Robot& robot = found->second;
  const bool same_boot = !added && robot.state.boot() == state.boot();
  if (same_boot ? state.epoch() < robot.state.epoch() : !added && heard < robot.heard) return;
  const std::unique_ptr<wire::Telemetry> last(robot.state.release_telemetry());
  robot = {state, relay, heard, now};
  if (!state.has_telemetry() && same_boot && last) *robot.state.mutable_telemetry() = *last;
}

void Picture::add_sample(Instant now, double unix_s) {
  Sample sample{.at = now, .unix_s = unix_s, .counts = odometer_.total()};
  std::vector<std::uint32_t> waits_ms;
  for (const auto& [name, robot] : robots_) {
    if (wants_to_move(robot.state)) waits_ms.push_back(robot.state.waited_ms());
  }
  if (!waits_ms.empty()) {
    std::ranges::sort(waits_ms);
    sample.wait_max_s = waits_ms.back() / 1e3;
    sample.wait_p50_s = waits_ms[(waits_ms.size() - 1) / 2] / 1e3;
  }
  if (!samples_.empty() && !round_.states.relays().empty()) {
    const Sample& then = samples_[samples_.size() - std::min(kRateRounds, samples_.size())];
    const auto since = [&](std::uint64_t Counts::*count) {
      return static_cast<double>(sample.counts.*count - then.counts.*count);
    };
    sample.metres_per_s = since(&Counts::driven_mm) / 1e3 / to_seconds(now - then.at);
    if (const double wanting = since(&Counts::wanting_ticks); wanting > 0) {
      sample.fresh_share = std::min(since(&Counts::fresh_ticks) / wanting, 1.0);
    }
  }
  samples_.push_back(sample);
  if (samples_.size() > kSamples) samples_.pop_front();
}

Json Picture::status() const {
  std::array<int, kRobotStates.size()> by_state{};
  decltype(Counts::refusals) refusals{};
  std::uint64_t missed_ticks = 0;
  for (const auto& [name, robot] : robots_) {
    ++by_state[state_of(robot.state)];
    const wire::Telemetry& telemetry = robot.state.telemetry();
    missed_ticks += telemetry.missed_ticks();
    for (int i = 0; i < std::min<int>(telemetry.refusals_size(), refusals.size()); ++i) {
      refusals[i] += telemetry.refusals(i);
    }
  }
  static const Sample kNone;
  const Sample& now = samples_.empty() ? kNone : samples_.back();
  Json status = {{"metres_per_s", or_null(now.metres_per_s)},
                 {"fresh_share", or_null(now.fresh_share)},
                 {"wait_max_s", now.wait_max_s},
                 {"missed_ticks", missed_ticks}};
  for (std::size_t i = 0; i < by_state.size(); ++i) status["robots"][kRobotStates[i]] = by_state[i];
  status["robots_in_trouble"] = robots_in_trouble();
  status["relays"] = relays();
  status["unseen_relays"] = unseen_relays(round_.states);
  status["models"] = servers();
  status["refusals"] = refusals_by_reason(refusals);
  return status;
}

Json Picture::robots_in_trouble() const {
  Json named = Json::array();
  std::size_t count = 0;
  // A relay that cannot be seen may have any version.
  const auto versions =
      unseen_relays(round_.states) == 0 ? std::optional(versions_in(round_.states)) : std::nullopt;
  for (const auto& [name, robot] : robots_) {
    const auto trouble = trouble_of(robot.state, versions);
    if (trouble && ++count <= kMostNamed) {
      named.push_back({{"name", as_text(name)}, {"trouble", *trouble}});
    }
  }
  return {{"count", count}, {"first", named}};
}

Json Picture::relays() const {
  std::map<std::string_view, int> robots;
  for (const auto& [name, robot] : robots_) {
    if (state_of(robot.state) != kUnheard) ++robots[robot.relay];
  }
  Json list = Json::array();
  for (const SilentRelay& relay : round_.states.silent()) {
    list.push_back(
        {{"name", as_text(relay.name())}, {"state", "silent"}, {"why", as_text(relay.why())}});
  }
  for (const RelayState& relay : round_.states.relays()) {
    std::uint64_t slots = 0;
    std::uint64_t busy = 0;
    for (const ServerState& server : relay.servers()) {
      slots += server.lent();
      busy += server.busy();
    }
    list.push_back({{"name", as_text(relay.name())},
                    {"state", relay.open() ? "open" : "closed"},
                    {"robots", robots[relay.name()]},
                    {"slots", slots},
                    {"busy_slots", busy},
                    {"load", rounded(relay.busy_share())}});
  }
  return list;
}

Json Picture::servers() const {
  // Of the relays that know a server, the one that borrows most from it knows it best.
  std::map<std::string_view, const ServerState*> by_name;
  for (const RelayState& relay : round_.states.relays()) {
    for (const ServerState& server : relay.servers()) {
      const ServerState*& best = by_name.try_emplace(server.name(), &server).first->second;
      if (std::pair(server.lent(), server.health()) > std::pair(best->lent(), best->health())) {
        best = &server;
      }
    }
  }
  std::map<std::string_view, std::vector<const ServerState*>> by_version;
  for (const auto& [name, server] : by_name) by_version[server->model_version()].push_back(server);

  Json list = Json::array();
  for (auto& [version, servers] : by_version) {
    Json model = {{"version", as_text(version)}};
    for (std::size_t health = 0; health < kServerHealths.size(); ++health) {
      model[kServerHealths[health]] = std::ranges::count(servers, health, &ServerState::health);
    }
    Json& unwell = model["first_unwell"] = Json::array();
    for (const ServerState* server : servers) {
      if (server->health() == 0 || unwell.size() == kMostNamed) continue;
      unwell.push_back({{"name", as_text(server->name())},
                        {"health", word_for(kServerHealths, server->health())}});
    }
    std::ranges::sort(servers, {}, &ServerState::latency_ms);
    model["latency_ms"] = servers[servers.size() / 2]->latency_ms();
    list.push_back(std::move(model));
  }
  return list;
}

Json Picture::floor() const {
  Json names = Json::array(), xs = names, ys = names, yaws = names, states = names;
  for (const auto& [name, robot] : robots_) {
    const wire::Telemetry& telemetry = robot.state.telemetry();
    if (!robot.state.has_telemetry() || !std::isfinite(telemetry.x_m() + telemetry.y_m())) continue;
    names.push_back(as_text(name));
    xs.push_back(rounded(telemetry.x_m()));
    ys.push_back(rounded(telemetry.y_m()));
    yaws.push_back(rounded(telemetry.yaw_rad(), 10));
    states.push_back(state_of(robot.state));
  }
  Json floor = Json::object();
  floor["name"] = std::move(names);
  floor["x"] = std::move(xs);
  floor["y"] = std::move(ys);
  floor["yaw"] = std::move(yaws);
  floor["state"] = std::move(states);
  return floor;
}

Json Picture::history() const {
  Json rows = Json::array();
  for (const Sample& sample : samples_) {
    // Counted back from the newest, so that a step of the wall clock folds no line over itself.
    const double unix_s = samples_.back().unix_s - to_seconds(samples_.back().at - sample.at);
    rows.push_back({{"unix_s", rounded(unix_s)},
                    {"metres_per_s", or_null(sample.metres_per_s)},
                    {"fresh_share", or_null(sample.fresh_share)},
                    {"wait_p50_s", sample.wait_p50_s},
                    {"wait_max_s", sample.wait_max_s}});
  }
  return rows;
}

Json Picture::robot(const std::string& name) const {
  const auto found = robots_.find(name);
  if (found == robots_.end()) return nullptr;
  const RobotState& robot = found->second.state;
  const wire::Telemetry& telemetry = robot.telemetry();
  const auto hindrance = hindrance_of(robot);
  return {{"name", as_text(name)},
          {"state", kRobotStates[state_of(robot)]},
          {"hindrance", hindrance ? Json(*hindrance) : Json()},
          {"instruction", as_text(telemetry.instruction())},
          {"relay", as_text(found->second.relay)},
          {"boot", fmt::format("{:016x}", robot.boot())},
          {"epoch", robot.epoch()},
          {"weight", rounded(robot.weight(), 1000)},
          {"waited_s", robot.waited_ms() / 1e3},
          {"driven_m", static_cast<double>(telemetry.driven_mm()) / 1e3},
          {"missed_ticks", telemetry.missed_ticks()},
          {"log_hours_left",
           telemetry.has_log_hours_left() ? Json(telemetry.log_hours_left()) : Json()},
          {"refusals", refusals_by_reason(telemetry.refusals())}};
}

}  // namespace leash::ops
