#include "ops/watch.h"

#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <boost/algorithm/hex.hpp>
#include <mutex>
#include <thread>

#include "io/clock.h"
#include "ops/documents.h"
#include "ops/metrics.h"
#include "ops/monitor.h"
#include "ops/names.h"
#include "ops/repeat.h"
#include "web/assets.h"

namespace leash::ops {
namespace {

constexpr Duration kRoundPeriod = 1s;
constexpr Duration kTimelinePatience = 300ms;
constexpr std::string_view kJson = "application/json";

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

// A "+" stays one: names may hold that, and no spaces.
std::optional<std::string> name_in(std::string_view query) try {
  constexpr std::string_view kKey = "name=";
  if (!query.starts_with(kKey)) return std::nullopt;
  std::string name;
  for (std::size_t at = kKey.size(); at < query.size() && query[at] != '&'; ++at) {
    if (query[at] != '%') {
      name += query[at];
      continue;
    }
    name += boost::algorithm::unhex(std::string(query.substr(at + 1, 2)));
    at += 2;
  }
  return name;
} catch (const boost::algorithm::hex_decode_error&) {
  return std::nullopt;
}

Json events_of(const std::vector<std::string>& relays, const std::string& robot) {
  Json events = Json::array();
  for (const auto& reply : get_all(relays, "/timeline?" + robot, kTimelinePatience)) {
    Timeline timeline;
    if (!reply || !timeline.ParseFromString(*reply)) continue;
    for (const Timeline::Event& event : timeline.events()) {
      events.push_back({{"kind", word_for(kEventKinds, event.kind())},
                        {"ago_s", static_cast<double>(event.ago_ms()) / 1e3},
                        {"lease_s", static_cast<double>(event.lease_ms()) / 1e3},
                        {"frame", event.frame()},
                        {"epoch", event.epoch()},
                        {"relay", as_text(timeline.relay())}});
    }
  }
  return events;
}

}  // namespace

class Watch::State {
 public:
  State(const Port& port, Relays relays)
      : poller_(std::move(relays)), polling_(repeat(kRoundPeriod, [this] { poll(); })) {
    polled_.wait(false);  // Before that, the verdict would be that no relay answers.
    server_.emplace(port, std::bind_front(&State::reply, this));
  }

 private:
  void poll() {
    const Instant now = io::system_clock().now();
    Round round = poller_.ask();
    const std::scoped_lock lock(mutex_);
    monitor_.update(now, unix_seconds(), std::move(round));
    documents_.clear();
    polled_ = true;
    polled_.notify_one();
  }

  Reply reply(std::string_view path, std::string_view query) {
    if (const auto asset = web::find(path == "/" ? "live.html" : path.substr(!path.empty()))) {
      return {200, std::string(asset->text), asset->type};
    }
    if (path == "/healthz") return {200, "ok\n"};
    std::unique_lock lock(mutex_);
    const Overview& fleet = monitor_.fleet();
    if (path == "/state") return {200, monitor_.states().SerializeAsString(), kProtobuf};
    if (path == "/metrics") return {200, fleet_metrics(fleet, monitor_.findings()), kMetricsType};
    if (path == "/robot.json" || path == "/timeline.json") {
      const std::optional<std::string> name = name_in(query);
      if (!name) return {400, "End the address with ?name= and a robot's name, percent-encoded.\n"};
      const auto robot = fleet.registry.robots().find(*name);
      if (robot == fleet.registry.robots().end()) return {404, "No relay reports this robot.\n"};
      if (path == "/robot.json") return {200, robot_json(fleet, robot->second).dump(), kJson};
      const std::vector<std::string> relays = monitor_.round().answered;
      lock.unlock();
      return {200, events_of(relays, as_text(*name)).dump(), kJson};
    }
    auto made = documents_.find(path);
    if (made == documents_.end()) {
      std::optional<std::string> text = document(path);
      if (!text) return {404, "There is no such page.\n"};
      made = documents_.emplace(path, std::move(*text)).first;
    }
    return {200, made->second, kJson};
  }

  [[nodiscard]] std::optional<std::string> document(std::string_view path) const {
    const Overview& fleet = monitor_.fleet();
    if (path == "/status.json") return status_json(fleet, monitor_.findings()).dump();
    if (path == "/robots.json") return robots_json(fleet).dump();
    if (path == "/servers.json") return servers_json(fleet).dump();
    if (path == "/trouble.json") return troubles_json(fleet).dump();
    if (path != "/fleet.json") return std::nullopt;
    return fmt::format(R"({{"status":{},"floor":{},"history":{}}})",
                       status_json(fleet, monitor_.findings()).dump(), floor_json(fleet).dump(),
                       history_json(monitor_.history()).dump());
  }

  Poller poller_;
  std::mutex mutex_;
  Monitor monitor_;
  // By path. Each is made when it is first asked for in a round.
  std::map<std::string, std::string, std::less<>> documents_;
  std::atomic<bool> polled_ = false;
  std::jthread polling_;
  std::optional<HttpServer> server_;
};

Watch::Watch(const Port& port, Relays relays)
    : state_(std::make_unique<State>(port, std::move(relays))) {}

Watch::~Watch() = default;

void watch_for_ever(const Port& port, Relays relays) {
  ::setpriority(PRIO_PROCESS, 0, kWatchingNice);  // Its threads inherit this.
  const Watch watch(port, std::move(relays));
  for (;;) ::pause();
}

}  // namespace leash::ops
