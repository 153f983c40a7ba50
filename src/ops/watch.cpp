#include "ops/watch.h"

#include <sys/resource.h>
#include <uriparser/Uri.h>

#include <future>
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
constexpr std::string_view kSitesPath = "/sites/";
constexpr std::string_view kNameKey = "name=";

// A "+" stays one: names may hold that, and no spaces.
std::string name_in(std::string_view query) {
  std::string name(query.substr(0, query.find('&')).substr(kNameKey.size()));
  name.resize(uriUnescapeInPlaceExA(name.data(), URI_FALSE, URI_BR_DONT_TOUCH) - name.data());
  return name;
}

Json events_of(const std::vector<std::string>& relays, const std::string& robot) {
  Json events = Json::array();
  std::map<std::string, Timeline> by_relay;
  for (const auto& replies : get_every(relays, "/timeline?" + robot, kTimelinePatience, {})) {
    // A name may stand for several relays.
    for (std::size_t n = 0; replies && n < replies->size(); ++n) {
      if (Timeline one; one.ParseFromString(replies->at(n))) by_relay[one.relay()] = one;
    }
  }
  for (const auto& [relay, timeline] : by_relay) {
    for (const Timeline::Event& event : timeline.events()) {
      events.push_back({{"kind", word_for(kEventKinds, event.kind())},
                        {"ago_s", static_cast<double>(event.ago_ms()) / 1e3},
                        {"lease_s", static_cast<double>(event.lease_ms()) / 1e3},
                        {"frame", event.frame()},
                        {"epoch", event.epoch()},
                        {"relay", as_text(relay)}});
    }
  }
  return events;
}

class Watcher {
 public:
  explicit Watcher(const Relays& relays) : poller_(relays) {}

  // Returns when it began.
  Instant poll() {
    const Instant now = io::system_clock().now();
    Polls round = poller_.ask();
    const std::scoped_lock lock(mutex_);
    region_.update(now, to_seconds(io::system_clock().wall().time_since_epoch()), std::move(round));
    ++rounds_;
    documents_.clear();
    timelines_.clear();
    return now;
  }

  HttpReply reply(std::string_view path, std::string_view query) {
    if (path == "/healthz") return {200, "ok\n"};
    const std::scoped_lock lock(mutex_);
    if (region_.alone() != nullptr) return reply_for("", path, query);
    if (!path.starts_with(kSitesPath)) return reply_for_region(path, query);
    path.remove_prefix(kSitesPath.size());
    const std::string site(path.substr(0, path.find('/')));
    if (region_.find(site) == nullptr) return {404, "There is no such site.\n"};
    if (path == site) return {.status = 308, .location = "./" + site + "/"};
    return reply_for(site, path.substr(site.size()), query);
  }

 private:
  static std::optional<HttpReply> asset_at(std::string_view path, std::string_view index) {
    const auto asset = web::find(path == "/" ? index : path.substr(!path.empty()));
    if (!asset) return std::nullopt;
    return HttpReply{200, std::string(asset->text), asset->type};
  }

  HttpReply reply_for_region(std::string_view path, std::string_view query) {
    if (const auto asset = asset_at(path, "region.html")) return *asset;
    if (path == "/status.json") return {200, region_json(region_).dump(), kJson};
    if (path == "/region.json")
      return {200, Json{{"round", rounds_}, {"status", region_json(region_)}}.dump(), kJson};
    if (path == "/metrics") return {200, region_metrics(region_), kMetricsType};
    if (path == "/readyz") {
      const auto answers = [](const SiteSums& site) { return !site.fleet->relays.empty(); };
      return readiness(std::ranges::any_of(region_.sites(), answers));
    }
    if (path != "/state")
      return {404, "There is no such page. Each site's are under /sites/NAME/.\n"};
    if (const Monitor* site = region_.find(std::string(query))) {
      return state_of(*site);
    }
    States states;
    states.set_gathered(true);
    for (const SiteSums& site : region_.sites()) states.add_sites(site.name);
    return {200, states.SerializeAsString(), kProtobuf};
  }

  static HttpReply state_of(const Monitor& monitor) {
    const Duration age = io::system_clock().now() - monitor.history().back().at;
    return {200, monitor.states(age).SerializeAsString(), kProtobuf};
  }

  // The relays are asked once in a round, however many pages show that robot.
  HttpReply timeline_of(const std::string& site, const std::string& robot) {
    std::shared_future<std::string>& text = timelines_[{site, robot}];
    if (!text.valid()) {
      text =
          std::async(std::launch::deferred, [relays = region_.find(site)->round().answered, robot] {
            return events_of(relays, as_text(robot)).dump();
          });
    }
    return {.later = [text] { return HttpReply{200, text.get(), kJson}; }};
  }

  static HttpReply readiness(bool ready) {
    return ready ? HttpReply{200, "ok\n"} : HttpReply{503, "No relay answers.\n"};
  }

  HttpReply reply_for(const std::string& site, std::string_view path, std::string_view query) {
    if (const auto asset = asset_at(path, "live.html")) return *asset;
    const Monitor& monitor = *region_.find(site);
    const Overview& fleet = monitor.fleet();
    if (path == "/readyz") return readiness(!fleet.relays.empty());
    if (path == "/state") return state_of(monitor);
    if (path == "/metrics") return {200, fleet_metrics(fleet, monitor.findings()), kMetricsType};
    if (path == "/robot.json" || path == "/timeline.json") {
      if (!query.starts_with(kNameKey)) {
        return {400, "End the address with ?name= and a robot's name, percent-encoded.\n"};
      }
      const std::string name = name_in(query);
      const auto robot = fleet.registry.robots().find(name);
      if (robot == fleet.registry.robots().end()) return {404, "No relay reports this robot.\n"};
      if (path == "/robot.json") return {200, robot_json(fleet, robot->second).dump(), kJson};
      return timeline_of(site, name);
    }
    const std::string key = site + std::string(path);
    auto made = documents_.find(key);
    if (made == documents_.end()) {
      std::optional<std::string> text = document(monitor, path);
      if (!text) return {404, "There is no such page.\n"};
      made = documents_.emplace(key, std::move(*text)).first;
    }
    return {200, made->second, kJson};
  }

  static std::optional<std::string> document(const Monitor& monitor, std::string_view path) {
    const Overview& fleet = monitor.fleet();
    if (path == "/status.json") return status_json(fleet, monitor.findings()).dump();
    if (path == "/robots.json") return robots_json(fleet).dump();
    if (path == "/servers.json") return servers_json(fleet).dump();
    if (path == "/trouble.json") return troubles_json(fleet).dump();
    if (path != "/fleet.json") return std::nullopt;
    return fmt::format(R"({{"status":{},"floor":{},"history":{}}})",
                       status_json(fleet, monitor.findings()).dump(), floor_json(fleet).dump(),
                       history_json(monitor.history()).dump());
  }

  RegionPoller poller_;
  std::mutex mutex_;
  Region region_;
  std::uint64_t rounds_ = 0;
  // By site and path. Each is made when it is first asked for in a round.
  std::map<std::string, std::string, std::less<>> documents_;
  std::map<std::pair<std::string, std::string>, std::shared_future<std::string>> timelines_;
};

}  // namespace

void watch_for_ever(const Port& port, const Relays& relays) {
  ::setpriority(PRIO_PROCESS, 0, kWatchingNice);  // Its threads inherit this.
  Watcher watcher(relays);
  Instant began = watcher.poll();  // Before that, the verdict would be that no relay answers.
  const std::jthread server = serve_http(port, std::bind_front(&Watcher::reply, &watcher));
  while (true) {
    io::system_clock().sleep_until(began + kRoundPeriod);
    began = watcher.poll();
  }
}

}  // namespace leash::ops
