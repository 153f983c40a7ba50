#include "ops/watch.h"

#include <sys/resource.h>
#include <uriparser/Uri.h>

#include <mutex>

#include "io/clock.h"
#include "ops/documents.h"
#include "ops/metrics.h"
#include "web/assets.h"

namespace leash::ops {
namespace {

constexpr Duration kRoundPeriod = 1s;
constexpr Duration kTimelinePatience = 300ms;
constexpr std::string_view kJson = "application/json";
constexpr std::string_view kNameKey = "name=";

// A "+" stays one: names may hold that, and no spaces.
std::string name_in(std::string_view query) {
  std::string name(query.substr(0, query.find('&')).substr(kNameKey.size()));
  name.resize(uriUnescapeInPlaceExA(name.data(), URI_FALSE, URI_BR_DONT_TOUCH) - name.data());
  return name;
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

class Watcher {
 public:
  explicit Watcher(Relays relays) : poller_(std::move(relays)) {}

  // Returns when it began.
  Instant poll() {
    const Instant now = io::system_clock().now();
    Poll round = poller_.ask();
    const std::scoped_lock lock(mutex_);
    monitor_.update(now, to_seconds(io::system_clock().wall().time_since_epoch()),
                    std::move(round));
    documents_.clear();
    return now;
  }

  HttpReply reply(std::string_view path, std::string_view query) {
    if (const auto asset = web::find(path == "/" ? "live.html" : path.substr(!path.empty()))) {
      return {200, std::string(asset->text), asset->type};
    }
    if (path == "/healthz") return {200, "ok\n"};
    std::unique_lock lock(mutex_);
    const Overview& fleet = monitor_.fleet();
    if (path == "/readyz") {
      return fleet.relays.empty() ? HttpReply{503, "No relay answers.\n"} : HttpReply{200, "ok\n"};
    }
    if (path == "/state") return {200, monitor_.states().SerializeAsString(), kProtobuf};
    if (path == "/metrics") return {200, fleet_metrics(fleet, monitor_.findings()), kMetricsType};
    if (path == "/robot.json" || path == "/timeline.json") {
      if (!query.starts_with(kNameKey)) {
        return {400, "End the address with ?name= and a robot's name, percent-encoded.\n"};
      }
      const std::string name = name_in(query);
      const auto robot = fleet.registry.robots().find(name);
      if (robot == fleet.registry.robots().end()) return {404, "No relay reports this robot.\n"};
      if (path == "/robot.json") return {200, robot_json(fleet, robot->second).dump(), kJson};
      const std::vector<std::string> relays = monitor_.round().answered;
      lock.unlock();
      return {200, events_of(relays, as_text(name)).dump(), kJson};
    }
    auto made = documents_.find(path);
    if (made == documents_.end()) {
      std::optional<std::string> text = document(path);
      if (!text) return {404, "There is no such page.\n"};
      made = documents_.emplace(path, std::move(*text)).first;
    }
    return {200, made->second, kJson};
  }

 private:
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
};

}  // namespace

void watch_for_ever(const Port& port, Relays relays) {
  ::setpriority(PRIO_PROCESS, 0, kWatchingNice);  // Its threads inherit this.
  Watcher watcher(std::move(relays));
  Instant began = watcher.poll();  // Before that, the verdict would be that no relay answers.
  const std::jthread server = serve_http(port, std::bind_front(&Watcher::reply, &watcher));
  while (true) {
    io::system_clock().sleep_until(began + kRoundPeriod);
    began = watcher.poll();
  }
}

}  // namespace leash::ops
