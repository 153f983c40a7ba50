#include "ops/watch.h"

#include <sys/resource.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "io/clock.h"
#include "ops/names.h"
#include "ops/picture.h"
#include "web/assets.h"

namespace leash::ops {
namespace {

constexpr Duration kRoundPeriod = 1s;
constexpr Duration kTimelinePatience = 300ms;
constexpr std::string_view kJson = "application/json";

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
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
      : survey_(std::move(relays)),
        surveyor_([this](const std::stop_token& stop) { keep_asking(stop); }),
        server_(port, std::bind_front(&State::reply, this)) {}

 private:
  void keep_asking(const std::stop_token& stop) {
    std::condition_variable_any asleep;
    while (!stop.stop_requested()) {
      const auto next = std::chrono::steady_clock::now() + kRoundPeriod;
      const Instant now = io::system_clock().now();
      Round round = survey_.ask();
      std::unique_lock lock(mutex_);
      picture_.update(now, unix_seconds(), std::move(round));
      fleet_json_.clear();
      asleep.wait_until(lock, stop, next, [] { return false; });
    }
  }

  Reply reply(std::string_view path, std::string_view query) {
    if (path == "/robot.json") return robot(query);
    if (const auto asset = web::find(path == "/" ? "live.html" : path.substr(!path.empty()))) {
      return {200, std::string(asset->text), asset->type};
    }
    const std::scoped_lock lock(mutex_);
    if (path == "/state") {
      States states = picture_.round().states;
      states.set_gathered(true);
      return {200, states.SerializeAsString(), kProtobuf};
    }
    if (path == "/status.json") return {200, picture_.status().dump(), kJson};
    if (path != "/fleet.json") return {404, "There is no such page.\n"};
    if (fleet_json_.empty()) {
      fleet_json_ =
          fmt::format(R"({{"status":{},"floor":{},"history":{}}})", picture_.status().dump(),
                      picture_.floor().dump(), picture_.history().dump());
    }
    return {200, fleet_json_, kJson};
  }

  // The name comes in hex, because a name may hold any sign that means something in a URL.
  Reply robot(std::string_view hex_name) try {
    const std::string name = boost::algorithm::unhex(std::string(hex_name));
    std::unique_lock lock(mutex_);
    Json robot = picture_.robot(name);
    const std::vector<std::string> relays = picture_.round().answered;
    lock.unlock();
    // No error: a robot that is between relays is in nobody's state for a moment.
    if (!robot.is_null()) robot["events"] = events_of(relays, robot["name"]);
    return {200, robot.dump(), kJson};
  } catch (const boost::algorithm::hex_decode_error&) {
    return {400, "Give the robot's name in hex.\n"};
  }

  Survey survey_;
  std::mutex mutex_;
  Picture picture_;
  std::string fleet_json_;  // Made when the first browser asks for this round's.
  std::jthread surveyor_;
  HttpServer server_;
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
