#include "ops/node/endpoints.h"

#include <sys/resource.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "io/clock.h"
#include "ops/fleet/customers.h"
#include "ops/metrics.h"
#include "ops/node/sampler.h"

namespace leash::ops {
namespace {

constexpr Duration kLoopPatience = 500ms;
constexpr Duration kSnapshotLife = 250ms;
constexpr Duration kTimelineGap = 10ms;

HttpReply stuck() { return {503, "The node's loop does not answer.\n"}; }

// The host's newest snapshot. A loop that is stuck is not asked again until it has answered.
template <typename Host>
class Snapshots {
 public:
  explicit Snapshots(Host& host) : host_(host) {}

  // True if there is a new one.
  bool refresh() {
    if (io::system_clock().now() < good_until_) return false;
    // An answer that came too late for an earlier client is old by now.
    if (!asked_.valid() || asked_.wait_for(0s) == std::future_status::ready) {
      asked_ = host_.snapshot();
    }
    newest.reset();
    if (asked_.wait_for(kLoopPatience) == std::future_status::ready) newest = asked_.get();
    good_until_ = io::system_clock().now() + kSnapshotLife;
    return newest.has_value();
  }

  std::optional<typename Host::Snapshot> newest;  // None while the loop is stuck.

 private:
  Host& host_;
  std::future<typename Host::Snapshot> asked_;
  Instant good_until_ = Instant::min();
};

// `unready` is why the node should get no work, or empty.
HttpReply common_reply(std::string_view path, std::string_view unready,
                       const std::function<std::string()>& metrics) {
  if (path == "/metrics") return {200, metrics(), kMetricsType};
  if (path == "/readyz" && !unready.empty()) return {503, std::string(unready)};
  if (path == "/readyz" || path == "/healthz") return {200, "ok\n"};
  return {404, "Ask for /healthz, /readyz or /metrics. `leash watch` serves the live page.\n"};
}

std::string_view unreadiness_of(const RelayState& relay, const relay::View& view) {
  if (relay.draining()) return "It is draining.\n";
  if (relay.catching_up()) return "It steers no robot, since it may have missed an order.\n";
  const bool pool_is_empty =
      relay.has_pool() && !view.site_has_slots && relay.up_ms() > kLinkedWithinMs;
  return relay.open() || in_reserve(relay) || (pool_is_empty && !wants_slots(relay))
             ? ""
             : "It has no servers.\n";
}

// Only the server's own calls take a model out, so no relay or robot can change this answer.
HttpReply model_reply(const server::View& view, std::string_view path) {
  const std::size_t models = std::max<std::size_t>(view.gpus.size(), 1);
  for (std::size_t place = 0; place < models; ++place) {
    if (path != fmt::format("/models/{}", place)) continue;
    const bool answers =
        view.gpus.empty() ? view.serving : view.gpus[place].state != server::GpuView::State::kCold;
    return answers ? HttpReply{200, "ok\n"} : HttpReply{503, "This model is not warm and well.\n"};
  }
  return {404, fmt::format("Ask for /models/0 to /models/{}.\n", models - 1)};
}

class RelayEndpoints {
 public:
  RelayEndpoints(host::RelayHost& relay, Accounts* accounts)
      : relay_(relay), accounts_(accounts), snapshots_(relay) {}

  HttpReply reply(std::string_view path, std::string_view query) {
    const std::scoped_lock lock(mutex_);
    refresh();
    if (!snapshots_.newest) return stuck();
    const host::RelayHost::Snapshot& snapshot = *snapshots_.newest;
    if (path == "/state") return {200, sampler_.states().SerializeAsString(), kProtobuf};
    if (path == "/keys") return heard_keys();
    if (path == "/timeline") {
      return {.later = std::bind_front(&RelayEndpoints::timeline, this, std::string(query),
                                       snapshot.view.name, snapshot.at - taken_at_)};
    }
    const RelayState& state = sampler_.states().relays(0);
    return common_reply(path, unreadiness_of(state, snapshot.view),
                        [&] { return relay_metrics(snapshot, state, sampler_.counts()); });
  }

 private:
  // So that a node's death is known though nobody was watching.
  void sample(const std::stop_token& stop) {
    ::setpriority(PRIO_PROCESS, ::gettid(), kWatchingNice);
    std::condition_variable_any never;
    for (std::unique_lock lock(mutex_); !stop.stop_requested();) {
      try {
        if (io::system_clock().now() - taken_at_ > Sampler::kPeriod / 4) refresh();
      } catch (const std::exception&) {
        // The relay goes on without this sample. A request that meets the same fault is told it.
        taken_at_ = io::system_clock().now();
      }
      never.wait_for(lock, stop, Sampler::kPeriod, [] { return false; });
    }
  }

  void refresh() {
    if (!snapshots_.refresh() || !snapshots_.newest) return;
    taken_at_ = io::system_clock().now();
    // Half a sample is never served.
    auto snapshot = *std::exchange(snapshots_.newest, std::nullopt);
    sampler_.take(snapshot);
    if (accounts_ != nullptr) accounts_->renew(sampler_.states().relays(0));
    snapshots_.newest = std::move(snapshot);
  }

  // A large fleet's take the loop some milliseconds, so they are kept as long as a snapshot is.
  HttpReply heard_keys() {
    if (keys_taken_at_ != taken_at_) {
      auto report = relay_.heard_keys();
      if (report.wait_for(kLoopPatience) != std::future_status::ready) return stuck();
      keys_ = report.get().SerializeAsString();
      keys_taken_at_ = taken_at_;
    }
    return {200, keys_, kProtobuf};
  }

  HttpReply timeline(std::string robot, const std::string& relay, Duration clock_ahead) {
    const std::scoped_lock lock(one_timeline_);
    std::this_thread::sleep_for(kTimelineGap);
    auto events = relay_.timeline(std::move(robot));
    if (events.wait_for(kLoopPatience) != std::future_status::ready) return stuck();
    const Instant now = io::system_clock().now() + clock_ahead;
    Timeline timeline;
    timeline.set_relay(relay);
    for (const relay::TimelineEvent& from : events.get()) {
      Timeline::Event& event = *timeline.add_events();
      event.set_kind(static_cast<std::uint32_t>(from.kind));
      event.set_ago_ms((now - from.at) / 1ms);
      event.set_epoch(static_cast<std::uint32_t>(from.epoch));
      event.set_frame(static_cast<std::uint64_t>(from.frame));
      if (from.lease_end > from.at) event.set_lease_ms((from.lease_end - from.at) / 1ms);
    }
    return {200, timeline.SerializeAsString(), kProtobuf};
  }

  host::RelayHost& relay_;
  Accounts* accounts_;
  std::mutex mutex_;
  std::mutex one_timeline_;
  Snapshots<host::RelayHost> snapshots_;
  Instant taken_at_ = io::system_clock().now();
  std::string keys_;
  Instant keys_taken_at_ = Instant::min();
  Sampler sampler_;
  std::jthread sampling_{std::bind_front(&RelayEndpoints::sample, this)};
};

}  // namespace

void Accounts::renew(const RelayState& hub) {
  if (!is_hub(hub)) return;
  std::map<std::string, std::string> by_site;
  for (const auto& [site, account] : accounts_in(hub)) by_site[site] = account.SerializeAsString();
  const std::scoped_lock lock(mutex_);
  by_site_.swap(by_site);
  good_until_ = io::system_clock().now() + 2 * Sampler::kPeriod;
}

std::string Accounts::of(const std::string& site) const {
  const std::scoped_lock lock(mutex_);
  if (io::system_clock().now() > good_until_) return "";
  return by_site_.at(by_site_.contains(site) ? site : "");
}

HttpHandler endpoints_of(host::RelayHost& relay, Accounts* accounts) {
  return std::bind_front(&RelayEndpoints::reply, std::make_shared<RelayEndpoints>(relay, accounts));
}

HttpHandler endpoints_of(host::ServerHost& server) {
  return [snapshots = std::make_shared<Snapshots<host::ServerHost>>(server)](
             std::string_view path, std::string_view /*query*/) {
    snapshots->refresh();
    if (!snapshots->newest) return stuck();
    const host::ServerHost::Snapshot& snapshot = *snapshots->newest;
    if (path.starts_with("/models")) return model_reply(snapshot.view, path);
    std::string_view unready;
    if (snapshot.view.relays == 0) unready = "It hears no relay.\n";
    if (snapshot.view.benched) unready = "Relays find its answers late or wrong.\n";
    if (!snapshot.view.serving) unready = "Its model is not warm and well, or it is draining.\n";
    return common_reply(path, unready, [&] { return server_metrics(snapshot); });
  };
}

}  // namespace leash::ops
