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
#include "ops/names.h"
#include "ops/picture.h"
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
      : survey_(std::move(relays)), surveyor_(repeat(kRoundPeriod, [this] { survey(); })) {
    surveyed_.wait(false);  // Before that, the verdict would be that no relay answers.
    server_.emplace(port, std::bind_front(&State::reply, this));
  }

 private:
  void survey() {
    const Instant now = io::system_clock().now();
    Round round = survey_.ask();
    const std::scoped_lock lock(mutex_);
    picture_.update(now, unix_seconds(), std::move(round));
    documents_.clear();
    surveyed_ = true;
    surveyed_.notify_one();
  }

  Reply reply(std::string_view path, std::string_view query) {
    if (const auto asset = web::find(path == "/" ? "live.html" : path.substr(!path.empty()))) {
      return {200, std::string(asset->text), asset->type};
    }
    if (path == "/healthz") return {200, "ok\n"};
    std::unique_lock lock(mutex_);
    const Fleet& fleet = picture_.fleet();
    if (path == "/state") return {200, picture_.states().SerializeAsString(), kProtobuf};
    if (path == "/metrics") return {200, fleet_metrics(fleet, picture_.findings()), kMetricsType};
    if (path == "/robot.json" || path == "/timeline.json") {
      const std::optional<std::string> name = name_in(query);
      if (!name) return {400, "End the address with ?name= and a robot's name, percent-encoded.\n"};
      const auto robot = fleet.roster.robots().find(*name);
      if (robot == fleet.roster.robots().end()) return {404, "No relay reports this robot.\n"};
      if (path == "/robot.json") return {200, robot_json(fleet, robot->second).dump(), kJson};
      const std::vector<std::string> relays = picture_.round().answered;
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
    const Fleet& fleet = picture_.fleet();
    if (path == "/status.json") return status_json(fleet, picture_.findings()).dump();
    if (path == "/robots.json") return robots_json(fleet).dump();
    if (path == "/servers.json") return servers_json(fleet).dump();
    if (path == "/trouble.json") return troubles_json(fleet).dump();
    if (path != "/fleet.json") return std::nullopt;
    return fmt::format(R"({{"status":{},"floor":{},"history":{}}})",
                       status_json(fleet, picture_.findings()).dump(), floor_json(fleet).dump(),
                       history_json(picture_.history()).dump());
  }

  Survey survey_;
  std::mutex mutex_;
  Picture picture_;
  // By path. Each is made when it is first asked for in a round.
  std::map<std::string, std::string, std::less<>> documents_;
  std::atomic<bool> surveyed_ = false;
  std::jthread surveyor_;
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
