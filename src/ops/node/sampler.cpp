#include "ops/node/sampler.h"

#include <algorithm>
#include <vector>

#include "base/build.h"
#include "ops/fleet/orders.h"
#include "ops/names.h"
#include "ops/poller.h"

namespace leash::ops {
namespace {

// A few lucky calls are no pace.
constexpr Duration kPaceKeptFor = 4s;
constexpr Duration kPaceRememberedFor = 24h;
constexpr Duration kDutyIsNewFor = 10s;
constexpr Duration kLoanIsNewFor = 3s;
constexpr Duration kFoundAfterPause = 4s;
constexpr Duration kRouteProvedAfter = 30s;
constexpr std::uint32_t kSteadyWithinUs = 10'000;

RobotState state_in(Instant now, const relay::RobotView& view) {
  RobotState robot;
  robot.set_name(view.name);
  robot.set_boot(static_cast<std::uint64_t>(view.boot));
  robot.set_epoch(static_cast<std::uint32_t>(view.epoch));
  robot.set_motion(view.motion);
  robot.set_model_version(view.model_version);
  robot.set_cause(view.cause);
  robot.set_on_fallback(view.on_fallback);
  robot.set_pin_cause(view.pin_cause);
  robot.set_reason(view.reason);
  robot.set_doubled(view.doubled);
  if (view.full_cell) robot.set_full_cell(*view.full_cell);
  robot.set_air_lacking(static_cast<float>(view.air_lacking));
  if (view.thin_line) {
    ThinLine& line = *robot.mutable_thin_line();
    line.set_mbit_s(static_cast<float>(view.thin_line->mbit_s));
    line.set_frame_bytes(static_cast<float>(view.thin_line->frame_bytes));
    line.set_fitting_bytes(static_cast<float>(view.thin_line->fitting_bytes));
    line.set_carries_none(view.thin_line->carries_none);
  }
  robot.set_waited_ms(view.waited / 1ms);
  robot.set_silent_ms((now - view.heard) / 1ms);
  if (view.clean_exit) robot.set_clean_exit_ms((now - *view.clean_exit) / 1ms);
  robot.set_weight(static_cast<float>(view.weight));
  if (view.speed_limit_m_s) robot.set_speed_limit_m_s(static_cast<float>(*view.speed_limit_m_s));
  Delays& delays = *robot.mutable_delays();
  delays.set_camera_ms(view.delays.camera / 1ms);
  delays.set_link_ms(view.delays.link / 1ms);
  delays.set_sync_ms(view.delays.sync / 1ms);
  delays.set_allowed_ms(view.delays.allowed / 1ms);
  robot.mutable_obeys()->Add(view.obeys.begin(), view.obeys.end());
  robot.mutable_disobeys()->Add(view.disobeys.begin(), view.disobeys.end());
  robot.set_held_by(view.held_by);
  if (view.held) robot.set_held_ms(*view.held / 1ms);
  if (view.telemetry) *robot.mutable_telemetry() = *view.telemetry;
  return robot;
}

// The median server's latency, by version, and under "" of all.
std::map<std::string_view, Duration> usual_latencies(const relay::View& view) {
  std::map<std::string_view, std::vector<Duration>> all;
  for (const relay::ServerView& server : view.servers) {
    if (server.latency == 0s) continue;
    all[server.model_version].push_back(server.latency);
    all[""].push_back(server.latency);
  }
  std::map<std::string_view, Duration> usual;
  for (auto& [version, latencies] : all) {
    std::ranges::sort(latencies);
    usual[version] = latencies[latencies.size() / 2];
  }
  return usual;
}

RelayState state_in(const host::RelayHost::Snapshot& snapshot) {
  RelayState state;
  state.set_name(snapshot.view.name);
  state.set_boot(static_cast<std::uint64_t>(snapshot.view.boot));
  state.set_just_woke(snapshot.at - kFoundAfterPause < snapshot.view.woke);
  for (const std::string& name : snapshot.view.doubled_relays) state.add_doubled_relays(name);
  for (const std::string& seed : snapshot.view.absent_seeds) state.add_absent_seeds(seed);
  const bool names_zone = !snapshot.view.zone.empty() && !snapshot.site.name.empty();
  state.set_zone(names_zone ? snapshot.site.name : snapshot.view.zone);
  state.set_open(snapshot.view.open);
  state.set_draining(snapshot.view.draining);
  state.set_duty(static_cast<std::uint32_t>(snapshot.view.duty));
  state.set_busy_share(static_cast<float>(snapshot.busy_share));
  state.set_standbys(snapshot.view.standbys);
  state.set_up_ms(snapshot.up / 1ms);
  state.set_short_of_slots(snapshot.view.short_of_slots);
  if (const auto line = snapshot.view.line_mbit_s) state.set_line_mbit_s(static_cast<float>(*line));
  state.set_max_wait_ms(snapshot.max_wait / 1ms);
  state.set_build(std::string(build()));
  state.set_keyring_digest(snapshot.keyring_digest);
  add_orders(snapshot.view.orders, state);
  state.set_gives_orders(snapshot.view.orders.gives_orders);
  state.set_orders_unready(snapshot.view.orders.unready);
  auto latencies = usual_latencies(snapshot.view);
  for (const relay::RobotView& view : snapshot.view.robots) {
    RobotState& robot = *state.add_robots() = state_in(snapshot.at, view);
    robot.mutable_delays()->set_model_ms(latencies[view.model_version] / 1ms);
    robot.set_relay_catching_up(state.catching_up());
  }
  for (const auto& [view, sign_off] : snapshot.view.signed_off) {
    *(*state.add_signed_off() = state_in(snapshot.at, view)).mutable_sign_off() = sign_off;
  }
  for (const relay::ServerView& view : snapshot.view.servers) {
    ServerState& server = *state.add_servers();
    server.set_name(view.name);
    server.set_model_version(view.model_version);
    server.set_health(static_cast<std::uint32_t>(view.health));
    server.set_lent(view.lent);
    server.set_gpus(view.gpus);
    server.set_gpus_serving(view.gpus_serving);
    if (view.gpus > 0) server.set_credit(static_cast<float>(view.credit));
    server.set_busy(view.busy);
    server.set_latency_ms(view.latency / 1ms);
    server.set_silent_ms((snapshot.at - view.heard) / 1ms);
    server.set_leaving(view.leaving);
    server.set_build(view.build);
    server.set_doubled(view.doubled);
    server.set_boot(static_cast<std::uint64_t>(view.boot));
    server.set_slots(view.slots);
    server.set_slots_configured(view.slots_configured);
    server.set_pool(view.pool);
    server.set_shared(view.shared);
    server.set_round_trip_us(view.round_trip / 1us);
    server.set_least_round_trip_us(view.least_round_trip / 1us);
    server.set_loss(static_cast<float>(view.loss));
    server.set_cut_short(view.cut_short);
  }
  for (const auto& [version, slots] : snapshot.view.slots_wanted) {
    Wanted& wanted = *state.add_wanted();
    wanted.set_model_version(version);
    wanted.set_slots(static_cast<float>(slots));
    if (const auto& only = snapshot.view.replica_slots_wanted; only.contains(version))
      wanted.set_of_replicas(static_cast<float>(only.at(version)));
  }
  for (const auto& [versions, sums] : snapshot.view.shadows) {
    ShadowTotals& totals = *state.add_shadows();
    totals.set_version(versions.first);
    totals.set_live_version(versions.second);
    totals.mutable_counts()->Add(sums.counts.begin(), sums.counts.end());
  }
  for (const relay::ShadowServerView& view : snapshot.view.shadow_servers) {
    ShadowServer& server = *state.add_shadow_servers();
    server.set_name(view.name);
    server.set_version(view.model_version);
    server.set_ready(view.ready);
  }
  if (const wire::Site& site = snapshot.site; !site.name.empty()) {
    state.mutable_site()->set_name(site.name);
    state.mutable_site()->set_planned_slots(static_cast<float>(site.planned_slots));
    state.mutable_site()->set_reserved_slots(site.reserved_slots);
    state.mutable_site()->set_max_slots(site.max_slots);
  }
  for (const auto& [name, address] : snapshot.view.relays) {
    wire::RelayAddress& relay = *state.add_directory();
    relay.set_name(name);
    relay.set_address(address);
  }
  return state;
}

}  // namespace

void Sampler::take(const host::RelayHost::Snapshot& snapshot) {
  states_.Clear();
  RelayState& state = *states_.add_relays() = state_in(snapshot);
  // Otherwise one that fell silent here, and then failed over, would be missed for an hour.
  for (const std::string& name : snapshot.view.standby_names) {
    const auto known = registry_.robots().find(name);
    if (known != registry_.robots().end() && !is_heard(known->second.state))
      registry_.leave_out(name);
  }
  registry_.note_drains(snapshot.view.drained_elsewhere);
  registry_.update(snapshot.at, states_, true);
  for (RobotState& robot : *state.mutable_robots()) {
    const RobotState& known = registry_.robots().at(robot.name()).state;
    robot.set_doubled(known.doubled());
    robot.set_restarts(known.restarts());
    robot.set_halted_ms(known.halted_ms());
    if (known.has_rates()) *robot.mutable_rates() = known.rates();
  }
  odometer_.see(snapshot.at, state);
  std::erase_if(unlent_at_,
                [&](auto& entry) { return snapshot.at - entry.second > kLoanIsNewFor; });
  for (ServerState& server : *state.mutable_servers()) {
    if (lent_by(server) == 0) unlent_at_[server.name()] = snapshot.at;
    server.set_loan_is_new(unlent_at_.contains(server.name()));
    server.set_unwell_ms(registry_.servers().at(server.name()).state.unwell_ms());
    server.set_known_ms(registry_.servers().at(server.name()).state.known_ms());
    add_best_latency(snapshot.at, server);
    paces_[server.name()].route.see(snapshot.at, server);
    has_heard_replica_ |= !server.pool().empty();
  }
  state.set_has_pool(snapshot.lists_pool || has_heard_replica_);
  std::erase_if(paces_, [&](auto& entry) { return snapshot.at - entry.second.seen > 1min; });
  shortage_.see(snapshot.at, snapshot.view.half_were_slow, state);
  if (std::exchange(duty_, snapshot.view.duty) != snapshot.view.duty) duty_since_ = snapshot.at;
  state.set_duty_is_new(snapshot.at - kDutyIsNewFor < duty_since_);
  *state.mutable_missing() = std::move(registry_.missing()[state.name()]);
  add_lost_relays(snapshot.at, snapshot.view, state);
  add_outcomes(snapshot.at, snapshot.view, state);
}

void Sampler::Route::see(Instant now, ServerState& server) {
  const std::uint32_t us = server.round_trip_us();
  low_us = std::min(low_us, us);
  high_us = std::max(high_us, us);
  if (steady_since == kNever || high_us - low_us > kSteadyWithinUs) {
    steady_since = now;
    low_us = high_us = us;
  }
  proved_us = now - steady_since >= kRouteProvedAfter ? low_us : std::min(proved_us, us);
  server.set_least_round_trip_us(std::max(server.least_round_trip_us(), proved_us));
}

void Sampler::add_best_latency(Instant now, ServerState& server) {
  Pace& pace = paces_[server.name()];
  if (pace.boot != server.boot() || pace.version != server.model_version()) {
    pace = {.boot = server.boot(), .version = server.model_version()};
  }
  pace.seen = now;
  if (pace.worst_ms == 0) pace.spell_began = now;
  pace.worst_ms = std::max(pace.worst_ms, server.latency_ms());
  if (now - pace.spell_began >= kPaceKeptFor) {
    if (pace.best_ms == 0 || pace.worst_ms <= pace.best_ms ||
        now - pace.best_at > kPaceRememberedFor) {
      pace.best_ms = pace.worst_ms;
      pace.best_at = now;
    }
    pace.worst_ms = 0;
  }
  server.set_best_latency_ms(pace.best_ms);
}

void Sampler::add_lost_relays(Instant now, const relay::View& view, RelayState& state) {
  for (const auto& [name, address] : view.relays) peers_[name] = {address, now};
  for (const auto& [name, http] : view.https) {
    if (view.relays.contains(name)) peers_[name].http = http;
  }
  std::erase_if(peers_,
                [&](const auto& peer) { return now - peer.second.heard > kRelayMissedFor; });
  for (const auto& [name, peer] : peers_) {
    if (!peer.http.empty()) {
      wire::RelayAddress& http = *state.add_https();
      http.set_name(name);
      http.set_address(peer.http);
    }
    if (view.relays.contains(name)) continue;
    LostRelay& lost = *state.add_lost();
    lost.mutable_relay()->set_name(name);
    lost.mutable_relay()->set_address(peer.address);
    lost.set_silent_ms((now - peer.heard) / 1ms);
  }
}

void Sampler::add_outcomes(Instant now, const relay::View& view, RelayState& state) {
  if (now - 1s >= counted_at_ || counted_at_ == kNever) {
    for (const auto& [version, total] : view.outcomes) {
      Outcomes since;
      for (const OutcomeKind& kind : kOutcomeKinds) {
        (since.*kind.set)(total.*kind.count -
                          std::min(counted_[version].*kind.count, total.*kind.count));
      }
      if (since.ByteSizeLong() == 0) continue;
      since.set_model_version(version);
      outcomes_.emplace_back(std::min(counted_at_, now), std::move(since));
    }
    counted_ = view.outcomes;
    counted_at_ = now;
  }
  std::erase_if(outcomes_, [&](auto& one) { return now - one.first > kOutcomesOverMs * 1ms; });
  for (const auto& [began, calls] : outcomes_) {
    (*state.add_outcomes() = calls).set_ago_ms((now - began) / 1ms);
  }
}

}  // namespace leash::ops
