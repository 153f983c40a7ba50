#include "ops/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>
#include <map>
#include <optional>

#include "base/build.h"
#include "base/time.h"
#include "ops/fleet/customers.h"
#include "ops/names.h"

namespace leash::ops {
namespace {

// A robot has series of its own only while it needs attention, so a large fleet stays cheap.
constexpr double kDiskWorthNamingS = 7 * 24 * 3600;
// For each metric of an estate, whose series must not grow with its customers.
constexpr std::size_t kMostNamedInEstate = 100;
constexpr std::string_view kDoubledHelp = "1, only while two running robots use this name's key.";
constexpr std::string_view kLogLeftHelp = "Time until the log fills the disk, if under a week.";

class Exposition {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  Exposition() {
    add("build_info", "The build that the node runs.", 1, {{"build", std::string(build())}});
  }

  // A name that ends in _total is a counter. Any other is a gauge. Values with equal labels add up.
  void add(const std::string& name, std::string_view help, auto value, Labels labels = {}) {
    if (!site.empty()) labels.push_back({"site", site});
    using enum prometheus::MetricType;
    auto& series = family(name, help, name.ends_with("_total") ? Counter : Gauge).metric;
    const auto [place, added] = places_.try_emplace({name, labels}, series.size());
    if (added) series.push_back({.label = labels});
    prometheus::ClientMetric& sum = series[place->second];
    sum.counter.value = sum.gauge.value += static_cast<double>(value);
  }

  void add(const std::string& name, std::string_view help, const relay::Histogram& times) {
    prometheus::ClientMetric::Histogram histogram{.sample_sum = to_seconds(times.sum)};
    for (std::size_t i = 0; i < times.counts.size(); ++i) {
      histogram.sample_count += times.counts[i];
      const auto& bounds = relay::Histogram::kBounds;
      histogram.bucket.push_back(
          {histogram.sample_count,
           i < bounds.size() ? to_seconds(bounds[i]) : std::numeric_limits<double>::infinity()});
    }
    family(name, help, prometheus::MetricType::Histogram).metric = {{.histogram = histogram}};
  }

  [[nodiscard]] std::string text() {
    if (is_of_estate) std::ranges::for_each(families_, keep_worst_robots);
    std::ranges::sort(families_, {}, &prometheus::MetricFamily::name);
    return prometheus::TextSerializer().Serialize(families_);
  }

  std::string site;  // If set, it labels all that is added.
  bool is_of_estate = false;

 private:
  static void keep_worst_robots(prometheus::MetricFamily& family) {
    if (family.metric.size() <= kMostNamedInEstate ||
        family.name.find("robot_") == std::string::npos)
      return;
    const double worse = family.name.ends_with("left_seconds") ? -1 : 1;
    std::ranges::stable_sort(family.metric, std::greater(),
                             [&](const auto& series) { return worse * series.gauge.value; });
    family.metric.resize(kMostNamedInEstate);
  }

  prometheus::MetricFamily& family(std::string name, std::string_view help,
                                   prometheus::MetricType type) {
    name.insert(0, "leash_");
    const auto found = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
    if (found != families_.end()) return *found;
    return families_.emplace_back(prometheus::MetricFamily{name, std::string(help), type});
  }

  std::vector<prometheus::MetricFamily> families_;
  std::map<std::pair<std::string, Labels>, std::size_t> places_;  // In their family.
};

void add_call_times(Exposition& metrics, const std::string& name, const auto& model,
                    Exposition::Labels labels = {}) {
  labels.push_back({"frames", ""});
  for (std::size_t i = 0; i < model.call_times.size(); ++i) {
    labels.back().value = std::to_string(i == 0 ? 1 : (i + 1) * model.copies + model.known_rows);
    metrics.add(name, "The median time of a call with so many frames. 0: unknown.",
                to_seconds(model.call_times[i]), labels);
  }
}

void add_pod(Exposition& metrics, const server::View& pod) {
  metrics.add("pod_queued_frames", "Frames that wait for a GPU.", pod.queued);
  metrics.add("pod_wait_seconds", "Their mean wait, of late.", to_seconds(pod.mean_wait));
  metrics.add("pod_credit_slots", "The slots that relays may book.", pod.credit);
  metrics.add("pod_overdrawn_frames_total", "Frames that came beyond their relay's credit.",
              pod.overdrawn);
  // Indexed by server::GpuView::State.
  constexpr std::array kStates{"serving", "cold", "hung", "slow", "failing"};
  for (const server::GpuView& gpu : pod.gpus) {
    const Exposition::Labels::value_type name{"gpu", gpu.name};
    for (std::size_t state = 0; state < kStates.size(); ++state) {
      metrics.add("gpu_state", "1 for the state that the GPU is in.",
                  state == static_cast<std::size_t>(gpu.state), {name, {"state", kStates[state]}});
    }
    metrics.add("gpu_model_info", "The model on the GPU.", 1,
                {name, {"model_version", as_text(gpu.model_version)}});
    add_call_times(metrics, "gpu_call_seconds", gpu, {name});
    metrics.add("gpu_calls_total", "Calls that held robots' frames.", gpu.calls, {name});
    for (const auto& [outcome, count] :
         {std::pair{"answered", gpu.answered}, {"failed", gpu.failed}}) {
      metrics.add("gpu_frames_total", "Robots' frames by outcome.", count,
                  {name, {"outcome", outcome}});
    }
    metrics.add("gpu_work_seconds_total", "Slot time at work.", to_seconds(gpu.worked), {name});
    metrics.add("gpu_gather_seconds_total", "Time idle while frames waited for a batch to fill.",
                to_seconds(gpu.gathered), {name});
  }
}

void add_network(Exposition& metrics, const io::NetworkStats& network) {
  metrics.add("network_received_bytes_total", "Bytes of datagrams received.", network.bytes_in);
  metrics.add("network_sent_bytes_total", "Bytes of datagrams sent.", network.bytes_out);
  metrics.add("network_received_packets_total", "Datagrams received.", network.packets_in);
  metrics.add("network_sent_packets_total", "Datagrams sent.", network.packets_out);
  metrics.add("network_handshakes_total", "Handshakes that became links.", network.handshakes);
  metrics.add("network_refused_handshakes_total",
              "Handshakes with a wrong, retired or revoked key.", network.refused_handshakes);
  metrics.add("network_refused_packets_total", "Datagrams from strangers, damaged or replayed.",
              network.refused_packets);
  metrics.add("network_over_rate_packets_total", "Datagrams beyond what one link may send.",
              network.over_rate_packets);
  metrics.add("network_shed_packets_total", "Packets that found no time, mostly of frames.",
              network.shed_packets);
  metrics.add("network_unsent_packets_total", "Datagrams that found no room or route.",
              network.unsent_packets);
  metrics.add("network_incomplete_messages_total", "Messages of which only a part came.",
              network.incomplete_messages);
  metrics.add("network_unfinished_handshakes_total",
              "Handshakes that timed out, or gave way to newer ones.",
              network.unfinished_handshakes);
}

void add_robots(Exposition& metrics, const RelayState& state) {
  metrics.is_of_estate = is_hub(state);
  std::array<int, kRobotStates.size()> by_state{};
  std::map<std::size_t, int> by_cause{{wire::NO_TURN, 0}};
  std::uint32_t longest_wait_ms = 0;
  std::optional<double> least_disk_s;
  by_state[kSignedOff] = state.signed_off_size();
  for (const RobotState& robot : state.robots()) {
    ++by_state[state_of(robot)];
    if (state_of(robot) == kUnheard) continue;
    if (robot.doubled()) {
      metrics.add("robot_key_doubled", kDoubledHelp, 1, {{"robot", robot.name()}});
    }
    if (state_of(robot) == wire::WAITING)
      ++by_cause[std::min<std::size_t>(robot.cause(), kCauses.size())];
    if (wants_to_move(robot)) longest_wait_ms = std::max(longest_wait_ms, robot.waited_ms());
    const wire::Telemetry& telemetry = robot.telemetry();
    if (telemetry.missed_ticks() > 0) {
      metrics.add("robot_missed_ticks", "Ticks missed since the robot's boot, if any.",
                  telemetry.missed_ticks(), {{"robot", robot.name()}, {"boot", boot_of(robot)}});
    }
    if (!telemetry.has_log_hours_left()) continue;
    const double disk_s = telemetry.log_hours_left() * 3600.0;
    least_disk_s = std::min(least_disk_s.value_or(disk_s), disk_s);
    if (disk_s < kDiskWorthNamingS) {
      metrics.add("robot_log_left_seconds", kLogLeftHelp, disk_s, {{"robot", robot.name()}});
    }
  }
  for (std::size_t i = 0; i < by_state.size(); ++i) {
    metrics.add("relay_robots", "Attached robots.", by_state[i],
                {{"state", word_for(kRobotStates, i)}});
  }
  for (const auto& [cause, count] : by_cause) {
    metrics.add("relay_waiting_robots", "Robots at rest for want of a plan.", count,
                {{"cause", word_for(kCauses, cause)}});
  }
  metrics.add("relay_longest_wait_seconds", "The longest that a robot has waited to gain a metre.",
              longest_wait_ms / 1e3);
  if (least_disk_s) {
    metrics.add("relay_least_log_left_seconds", "Time until the first robot's log fills its disk.",
                *least_disk_s);
  }
}

Exposition::Labels labels_of(const ServerState& server, std::size_t health) {
  return {{"model_version", as_text(server.model_version())},
          {"health", word_for(kServerHealths, health)}};
}

void add_servers(Exposition& metrics, const RelayState& state) {
  for (const ServerState& server : state.servers()) {
    if (lent_by(server) == 0) continue;
    metrics.add("relay_servers", "Servers that lend this relay a slot.", 1,
                labels_of(server, health_of(server)));
  }
  const auto [lent, busy] = slots_of(state);
  metrics.add("relay_slots", "Slots lent to this relay.", lent);
  metrics.add("relay_busy_slots", "Those of them that are at work.", busy);
}

void add_models(Exposition& metrics, const relay::View& view) {
  for (const auto& [version, outcomes] : view.outcomes) {
    for (const OutcomeKind& kind : kOutcomeKinds) {
      metrics.add("relay_outcomes_total", "What came of the frames that each model was given.",
                  outcomes.*kind.count,
                  {{"model_version", as_text(version)}, {"outcome", kind.word}});
    }
  }
  metrics.add("relay_model_latency_seconds", "From a request to its answer.", view.model_latency);
  metrics.add("relay_plan_age_seconds", "From a capture until its plan leaves.", view.plan_age);
}

void add_comparisons(Exposition& metrics, const RelayState& state) {
  struct Series {
    const char* name;
    const char* help;
    double unit = 1;
  };
  static constexpr std::array<Series, wire::VersionWork::Count_ARRAYSIZE> kWork{{
      {"version_robot_seconds_total", "Time on tasks that the version drove, while free to move.",
       1.0 / kTicksPerSecond},
      {"version_meters_total", "Distance driven on them.", 1e-6},
      {"version_tasks_done_total", "Those that were done."},
      {"version_timed_tasks_total", "Those that were done, and that no other version drove."},
      {"version_timed_task_seconds_total", "The time that the timed tasks took.",
       1.0 / kTicksPerSecond},
      {"version_halts_total", "Halts on tasks that the version drove."},
      {"version_local_stops_total", "Local stops on them."},
      {"version_planned_seconds_total", "The time on them in which a plan drove.",
       1.0 / kTicksPerSecond},
  }};
  static constexpr std::array<Series, relay::ShadowView::kCounts> kShadow{{
      {"shadow_calls_total", "Copies of frames that shadow servers took."},
      {"shadow_late_total", "Those whose answers would have come too late."},
      {"shadow_unusable_total", "Those that gave no plan which the robot could take."},
      {"shadow_compared_total", "Those whose plans were compared with the live ones."},
      {"shadow_speed_difference_total", "The sum of their mean differences in speed, in m/s."},
      {"shadow_turn_difference_total", "The sum of their mean differences in turn rate, in rad/s."},
      {"shadow_turns_total", "Those in which the live plan clearly turned."},
      {"shadow_opposed_turns_total", "Those in which the shadow's clearly turned the other way."},
  }};
  const auto add = [&](const auto& all, const auto& counts, const Exposition::Labels& labels) {
    for (int i = 0; const Series& series : all) {
      metrics.add(std::string("relay_") + series.name, series.help,
                  series.unit * static_cast<double>(counts[i++]), labels);
    }
  };
  for (const VersionTotals& work : state.versions()) {
    add(kWork, work.counts(), {{"model_version", as_text(work.version())}});
  }
  for (const ShadowTotals& pair : state.shadows()) {
    add(kShadow, pair.counts(),
        {{"model_version", as_text(pair.version())},
         {"live_version", as_text(pair.live_version())}});
  }
}

void add_verdict(Exposition& metrics, const std::vector<Finding>& findings) {
  for (const std::string_view level : kLevels) {
    metrics.add("fleet_verdict", "1 for the present verdict, and 0 for the others.",
                level == name_of(findings.front().level), {{"level", std::string(level)}});
  }
  std::set<std::pair<std::string, std::string>> causes;
  for (const Finding& finding : findings) causes.emplace(finding.cause, name_of(finding.level));
  for (const auto& [cause, level] : causes) {
    metrics.add("fleet_finding", "1 for each present cause.", 1,
                {{"cause", cause}, {"level", level}});
  }
}

// Unlike a relay's, these last through a robot's moves and silences.
void add_named_robots(Exposition& metrics, const Registry& registry) {
  for (const auto& [name, robot] : registry.robots()) {
    if (robot.state.doubled()) {
      metrics.add("fleet_robot_key_doubled", kDoubledHelp, 1, {{"robot", as_text(name)}});
    }
    const wire::Telemetry& telemetry = robot.state.telemetry();
    const double disk_s = telemetry.log_hours_left() * 3600.0;
    if (telemetry.has_log_hours_left() && disk_s < kDiskWorthNamingS &&
        !robot.state.has_sign_off()) {
      metrics.add("fleet_robot_log_left_seconds", kLogLeftHelp, disk_s, {{"robot", as_text(name)}});
    }
  }
}

void add_fleet(Exposition& metrics, const Overview& fleet, const std::vector<Finding>& findings) {
  add_verdict(metrics, findings);
  add_named_robots(metrics, fleet.registry);
  if (std::ranges::any_of(fleet.states.relays(), is_hub)) {
    metrics.is_of_estate = true;
    const std::vector<Customer> customers = customers_of(fleet);
    for (const bool troubled : {false, true}) {
      const auto fits = [&](const Customer& one) { return one.troubles.empty() != troubled; };
      metrics.add("fleet_customers", "Customers' sites that have robots.",
                  std::ranges::count_if(customers, fits),
                  {{"state", troubled ? "in_trouble" : "well"}});
    }
  }
  for (std::size_t i = 0; i < kRobotStates.size(); ++i) {
    metrics.add("fleet_robots", "Robots, each once.", fleet.robots_by_state[i],
                {{"state", word_for(kRobotStates, i)}});
  }
  if (const std::optional<double> slowest_s = fleet.figures.slowest_stop_s) {
    metrics.add("fleet_slowest_stop_seconds",
                "Of those that odometry timed since the robots' boots.", *slowest_s);
  }
  std::size_t wanted = fleet.short_pool ? fleet.short_pool->servers_wanted : 0;
  // How many more it takes is not known until one has been timed.
  const auto is_short = std::ranges::any_of(fleet.states.relays(), &RelayState::short_of_slots);
  if (is_short && !fleet.short_pool) wanted = 1;
  if (wanted > 0) {
    metrics.add("fleet_servers_wanted",
                "About how many would carry the fleet, if the pool is short. 1 if none is well.",
                wanted);
  }
  for (const ServerState* server : fleet.servers) {
    metrics.add("fleet_servers", "Servers, each once.", 1,
                labels_of(*server, fleet.health_of(*server)));
  }
  // Too low a figure would have an autoscaler take the pool away.
  if (!tells_demand(fleet.states)) return;
  for (const auto& [version, slots] : slots_wanted(fleet.states)) {
    metrics.add("fleet_slots_wanted", "The slots that would carry the robots, with some to spare.",
                slots.all, {{"model_version", version}});
    metrics.add("fleet_elastic_slots_wanted", "Those of them that pools' replicas must provide.",
                slots.elastic, {{"model_version", version}});
  }
}

void add_pools(Exposition& metrics, const auto& pools) {
  for (const auto& [name, pool] : pools) {
    const Exposition::Labels labels{{"pool", name}};
    metrics.add("pool_servers", "The pool's servers that are heard.", pool.servers, labels);
    metrics.add("pool_slots", "Their slots.", pool.slots, labels);
    metrics.add("pool_busy_slots", "Those of them that are at work.", pool.busy, labels);
    metrics.add("pool_lost_slots", "Of replicas that fell silent, and have not been replaced.",
                pool.lost, labels);
  }
}

void add_site(Exposition& metrics, const SiteSums& site) {
  for (const std::string_view state : Line::kStates) {
    metrics.add("site_line", "1 for the state of the site's line, and 0 for the others.",
                state == Line::kStates[site.fleet->line.state], {{"state", std::string(state)}});
  }
  if (site.fleet->relays.empty()) return;
  metrics.add("site_own_slots", "Slots on the site's own servers.", site.own_slots);
  metrics.add("site_borrowed_slots", "Slots that shared servers lend it.", site.borrowed_slots);
  if (const std::optional<double> share = site.fleet->figures.fresh_share) {
    metrics.add("site_fresh_ratio", "Of the time that its robots want to move, what plans drive.",
                *share);
  }
  if (const std::optional<double> round_trip_s = site.fleet->line.round_trip_s) {
    metrics.add("site_round_trip_seconds", "To its nearer shared servers.", *round_trip_s);
  }
}

}  // namespace

std::string relay_metrics(const host::RelayHost::Snapshot& snapshot, const RelayState& state,
                          const Totals& counts) {
  Exposition metrics;
  metrics.site = snapshot.site.name;
  metrics.add("relay_open", "1 if the relay has servers, has caught up and is not draining.",
              is_open(state), {{"relay", state.name()}});
  for (std::size_t i = 0; i < kDuties.size(); ++i) {
    metrics.add("relay_duty", "1 for the relay's present duty, and 0 for the others.",
                i == state.duty(), {{"duty", word_for(kDuties, i)}});
  }
  metrics.add("relay_load_ratio", "The share of time that its thread works.", snapshot.busy_share);
  metrics.add("relay_peers", "Relays that it hears, itself included.", state.directory_size());
  metrics.add("relay_short_of_slots", "1 while its robots take turns, or wait with no slot at all.",
              state.short_of_slots());
  metrics.add("relay_keyring_info", "Relays that admit the same keys have the same digest.", 1,
              {{"digest", state.keyring_digest()}});
  for (const auto& [event, count] : snapshot.view.counts) {
    metrics.add("relay_events_total", "What became of frames and answers.", count,
                {{"event", event}});
  }
  const double tick_s = to_seconds(kTickPeriod);
  metrics.add("relay_driven_meters_total", "Distance driven by its robots.",
              static_cast<double>(counts.driven_mm) / 1e3);
  metrics.add("relay_wanting_seconds_total", "Time for which its robots wanted to move.",
              static_cast<double>(counts.wanting_ticks) * tick_s);
  metrics.add("relay_fresh_seconds_total", "The part of that time which a plan drove.",
              static_cast<double>(counts.fresh_ticks) * tick_s);
  for (std::size_t i = 0; i < kUses.size(); ++i) {
    metrics.add("relay_spent_seconds_total", "What its robots say became of the time wanted.",
                static_cast<double>(counts.spent_ticks[i]) * tick_s, {{"use", word_for(kUses, i)}});
  }
  for (std::size_t i = 0; i < counts.refusals.size(); ++i) {
    metrics.add("relay_refusals_total", "Plans that its robots refused.", counts.refusals[i],
                {{"reason", word_for(guard::kRefusalNames, i)}});
  }
  add_robots(metrics, state);
  add_servers(metrics, state);
  add_models(metrics, snapshot.view);
  add_comparisons(metrics, state);
  add_network(metrics, snapshot.network);
  return metrics.text();
}

std::string server_metrics(const host::ServerHost::Snapshot& snapshot) {
  const server::View& view = snapshot.view;
  Exposition metrics;
  metrics.add("server_serving", "1 if the model is warm and well, and the server is not draining.",
              view.serving && !view.benched, {{"server", view.name}});
  metrics.add("server_model_info", "The model behind the server.", 1,
              {{"model_version", as_text(view.model_version)}});
  metrics.add("server_slots", "Calls that its model runs at once.", view.slots);
  add_call_times(metrics, "server_call_seconds", view);
  if (!view.gpus.empty()) add_pod(metrics, view);
  metrics.add("server_busy_slots", "Slots at work.", view.busy_slots);
  metrics.add("server_relays", "Relays that it hears.", view.relays);
  metrics.add("server_work_seconds_total", "Slot time at work.", to_seconds(view.worked));
  for (const auto& [outcome, count] : {std::pair{"answered", view.answered},
                                       {"cancelled", view.cancelled},
                                       {"failed", view.failed},
                                       {"refused", view.refused},
                                       {"malformed", view.malformed}}) {
    metrics.add("server_requests_total", "Requests by outcome.", count, {{"outcome", outcome}});
  }
  add_network(metrics, snapshot.network);
  return metrics.text();
}

std::string fleet_metrics(const Overview& fleet, const std::vector<Finding>& findings) {
  Exposition metrics;
  add_fleet(metrics, fleet, findings);
  add_pools(metrics, fleet.pools);
  return metrics.text();
}

std::string region_metrics(const Region& region) {
  Exposition metrics;
  add_pools(metrics, region.pools());
  for (const SiteSums& site : region.sites()) {
    metrics.site = site.name;
    add_fleet(metrics, *site.fleet, site.findings());
    add_site(metrics, site);
  }
  metrics.site = "(shared)";
  add_verdict(metrics, {region.shared_verdict()});
  return metrics.text();
}

}  // namespace leash::ops
