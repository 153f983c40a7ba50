#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "lab/search/cases.h"
#include "lab/search/drawing.h"

namespace leash::search {
namespace {

constexpr int kWarmupS = 12;
constexpr int kDurationS = 30;
constexpr int kFailsAtS = 7;
constexpr int kAcceptWithinMs = 500;
constexpr double kSigma = 0.12;

struct Robots {
  std::string_view name;
  int count = 0;
  int expire_after_ms = 500;
  double max_speed = 1;
  double max_accel = 1.5;
  double stop_within_m = 0;
  int camera_fps = 15;
  int camera_ms = 0;
  int sync_ms = 0;
  int delay_ms = 3;
  int jitter_ms = 1;
  double loss = 0;
  std::string_view model_version;
  std::string_view fallback_version;

  [[nodiscard]] int delays_ms() const { return camera_ms + sync_ms + 2 * (delay_ms + jitter_ms); }

  [[nodiscard]] std::string text() const {
    Table table("[[robots]]");
    table.set("name", name);
    table.set("count", count);
    table.set("frame_kb", 4);
    table.set("camera_fps", camera_fps);
    table.set("camera_ms", camera_ms);
    table.set("sync_ms", sync_ms);
    table.set("delay_ms", delay_ms);
    table.set("jitter_ms", jitter_ms);
    table.set("loss", loss);
    if (!model_version.empty()) table.set("model_version", model_version);
    if (!fallback_version.empty()) table.set("fallback_version", fallback_version);
    Table limits("[robots.limits]");
    limits.set("expire_after_ms", expire_after_ms);
    limits.set("max_speed", max_speed);
    limits.set("max_accel", max_accel);
    limits.set("brake", 4 * max_speed);
    limits.set("stop_within_m", stop_within_m);
    return table.text() + limits.text();
  }
};

struct Servers {
  std::string_view name;
  int count = 0;
  int slots = 1;
  double median_ms = 0;
  int cancel_step_ms = 35;
  int batch = 1;
  double batch_cost = 0.26;
  std::string_view model_version = "fake-1";
  int pod = 1;

  [[nodiscard]] std::string text() const {
    Table table("[[servers]]");
    table.set("name", name);
    table.set("count", count);
    if (pod > 1) table.set("pod", pod);
    table.set("slots", slots);
    table.set("model_version", model_version);
    table.set("median_ms", median_ms);
    table.set("sigma", kSigma);
    table.set("tail_from_ms", median_ms * 9 / 7);
    table.set("cancel_step_ms", cancel_step_ms);
    table.set("batch", batch);
    table.set("batch_cost", batch_cost);
    return table.text();
  }
};

// On fewer, even a robot that has them all to itself only creeps, whatever the scheduler does.
int servers_to_join_leases(const Robots& robot, const Servers& pool) {
  const double frame_ms = 1e3 / robot.camera_fps;
  const double lease_ms = robot.expire_after_ms - pool.median_ms - robot.delays_ms();
  const double stride_ms = frame_ms * std::max(1.0, std::floor(lease_ms / frame_ms));
  return static_cast<int>(std::ceil(pool.median_ms / stride_ms / pool.slots));
}

struct Fleet {
  std::vector<Robots> robots;
  std::vector<Servers> servers;
  int relays = 1;
  std::string fault;

  [[nodiscard]] std::string text() const {
    std::string text = fmt::format("warmup_s = {}\nduration_s = {}\n\n[relays]\ncount = {}\n",
                                   kWarmupS, kDurationS, relays);
    for (const Robots& group : robots) text += group.text();
    for (const Servers& group : servers) text += group.text();
    return text + fault;
  }
};

Table relay_fault(std::string_view kind) {
  Table table = fault_of(kind, "relays:steering");
  table.set("at_s", kFailsAtS);
  return table;
}

class PairDraw : private Dice {
 public:
  PairDraw(Property property, std::uint64_t seed)
      : Dice(name_of(property), seed), property_(property) {
    reference_.robots.push_back(draw_robots(kUsualRobots, scattered(4, 40)));
    if (chance(0.5)) reference_.robots.push_back(draw_robots("others", scattered(2, 20)));
    reference_.relays = one_of({1, 2, 4, 4});
    reference_.servers.push_back(draw_servers());
    variant_ = reference_;
  }

  Pair pair() {
    // For each Property but the first, up to the next that compares nothing.
    constexpr std::array kChanges{&PairDraw::add_late_robots, &PairDraw::add_useless_servers,
                                  &PairDraw::add_server,      &PairDraw::extend_expiry,
                                  &PairDraw::spoil_relay,     &PairDraw::add_pinned_robots,
                                  &PairDraw::allow_batches,   &PairDraw::spoil_servers};
    std::string change = property_ == Property::kPooling ? form_pods()
                         : property_ == Property::kBadGpu
                             ? spoil_gpu()
                             : (this->*kChanges.at(static_cast<std::size_t>(property_) - 1))();
    return {property_, property_ == Property::kPinnedRobots ? "" : reference_.text(),
            variant_.text(), std::move(change)};
  }

 private:
  // The fake model plans for 1 m/s, so no healthy robot has a lower limit.
  Robots draw_robots(std::string_view name, int count) {
    Robots robots{.name = name, .count = count};
    robots.expire_after_ms = one_of({500, 500, 500, 600, 1000, 1500});
    robots.max_speed = one_of({1.0, 1.0, 1.5});
    if (chance(0.4)) robots.max_accel = scattered(0.4, 3.0);
    robots.stop_within_m = one_of({0.0, 0.0, 0.0, 0.15});
    robots.camera_fps = one_of({15, 15, 15, 10, 30});
    if (chance(0.4)) {
      robots.camera_ms = one_of({10, 35});
      robots.sync_ms = one_of({2, 10});
      robots.delay_ms = 5;
      robots.jitter_ms = one_of({3, 10});
      robots.loss = one_of({0.0, 0.005});
    }
    return robots;
  }

  // Every group can drive on nine answers in ten.
  Servers draw_servers() {
    int delays_ms = 0;
    for (const Robots& group : reference_.robots)
      delays_ms = std::max(delays_ms, group.delays_ms());
    const double longest_ms = (kAcceptWithinMs - delays_ms - 50) / std::exp(1.3 * kSigma);
    Servers servers{.name = "pool"};
    servers.median_ms = longest_ms * one_of({1.0, 0.9, 0.9, 0.6, 0.3});
    servers.slots = one_of({1, 1, 1, 2});
    const double slots = scattered(0.15, 2.5) * robot_count();
    servers.count = std::clamp(static_cast<int>(slots / servers.slots), 3, 60);
    servers.cancel_step_ms = one_of({35, 0});
    return servers;
  }

  [[nodiscard]] int robot_count() const {
    int count = 0;
    for (const Robots& group : reference_.robots) count += group.count;
    return count;
  }

  Servers& copy_pool(std::string_view name) {
    variant_.servers.emplace_back(reference_.servers[0]).name = name;
    return variant_.servers.back();
  }

  std::string add_late_robots() {
    Robots& late = variant_.robots.emplace_back(draw_robots(kLateRobots, 0));
    late.count = 1 + static_cast<int>(uniform(0.1, 0.6) * robot_count());
    // Hardly one answer in a thousand is so fast.
    const double fastest_ms = reference_.servers[0].median_ms * std::exp(-3 * kSigma);
    const auto too_long_ms = static_cast<int>((kAcceptWithinMs - fastest_ms) * uniform(1, 1.3));
    const auto with = [&](std::string_view what) {
      return fmt::format("{} more robots {}", late.count, what);
    };
    switch (below(4)) {
      case 0:
        late.camera_ms = too_long_ms;
        return with("whose cameras are too slow");
      case 1:
        late.sync_ms = too_long_ms;
        return with("whose disks are too slow");
      case 2:
        late.delay_ms = too_long_ms / 2;
        return with("whose radios are too slow");
      default:
        late.max_speed = 0.01;
        return with("whose limits the model exceeds");
    }
  }

  std::string add_useless_servers() {
    Servers& useless = copy_pool(kUselessServers);
    useless.count = 1 + static_cast<int>(uniform(0.2, 1.2) * useless.count);
    useless.median_ms = scattered(700.0, 2000.0);
    return fmt::format("{} more servers of {:.0f} ms", useless.count, useless.median_ms);
  }

  // A step shows only in a small pool.
  std::string add_server() {
    if (chance(0.4)) return add_faster_servers();
    const int count = reference_.servers[0].count = scattered(3, 12);
    variant_.servers[0].count = count + 1;
    return fmt::format("{} servers in place of {}", count + 1, count);
  }

  std::string add_faster_servers() {
    Servers& faster = copy_pool("faster");
    faster.count = 1 + faster.count / 10;
    faster.median_ms *= uniform(0.3, 0.8);
    return fmt::format("{} more servers of {:.0f} ms", faster.count, faster.median_ms);
  }

  std::string extend_expiry() {
    const int more_ms = scattered(10, 500);
    for (Robots& group : variant_.robots) group.expire_after_ms += more_ms;
    return fmt::format("an expiry {} ms later", more_ms);
  }

  std::string spoil_relay() {
    reference_.relays = variant_.relays = one_of({2, 3, 4});
    reference_.fault = relay_fault("kill").text();
    const int way = below(3);
    Table fault = relay_fault(way == 0 ? "cut" : "link");
    if (way == 0) fault.set("from", fmt::format("pool:{}%", one_of({50, 75, 90})));
    if (way == 1) fault.set("loss", uniform(0.1, 0.3));
    if (way == 2) fault.set("jitter_ms", fault.set("delay_ms", scattered(30, 120)) * 2 / 3);
    variant_.fault = fault.text();
    return fmt::format("a relay that is {}, and not dead", way == 0   ? "cut from most servers"
                                                           : way == 1 ? "lossy"
                                                                      : "slow");
  }

  std::string spoil_servers() {
    Servers& bad = copy_pool("bad");
    bad.count = 1 + static_cast<int>(uniform(0, 0.5) * bad.count);
    // A plan of one step would still be of some use from a quicker one.
    bad.median_ms = std::max(120.0, bad.median_ms * one_of({1.0, 1.0, 0.5}));
    const bool canary = chance(0.4);
    if (canary || chance(0.3)) bad.model_version = "fake-2";
    if (canary) {
      variant_.robots.back().model_version = bad.model_version;
      variant_.robots.back().fallback_version = variant_.servers[0].model_version;
    }
    reference_ = variant_;
    Table dead = fault_of("kill", bad.name);
    Table fault = server_fault_of(*this, bad.name, bad.median_ms);
    fault.set("at_s", dead.set("at_s", one_of({0, kFailsAtS})));
    reference_.fault = dead.text();
    variant_.fault = fault.text();
    return fmt::format("{} {} that fail, and are not dead", bad.count,
                       canary ? "canaries" : "servers");
  }

  // Their version has as many servers for each robot as the rest have, or more.
  std::string add_pinned_robots() {
    Robots pinned = reference_.robots[0];
    pinned.name = kPinnedRobots;
    pinned.count = scattered(2, 10);
    Servers& next = copy_pool("next");
    // The other group may need few slots, and leave the whole pool to the first.
    next.count = std::max(3, 1 + next.count * pinned.count / reference_.robots[0].count);
    // More servers come with more robots, so that no robot's share grows.
    if (const int least = servers_to_join_leases(pinned, next); least > next.count) {
      pinned.count = (pinned.count * least + next.count - 1) / next.count;
      next.count = least;
    }
    pinned.model_version = next.model_version = "fake-2";
    variant_.robots.push_back(pinned);
    return fmt::format("{} robots pinned to {} servers", pinned.count, next.count);
  }

  std::string allow_batches() {
    Servers& servers = reference_.servers[0];
    servers.count = scattered(1, 8);
    servers.median_ms *= one_of({1.0, 0.5, 0.3});
    servers.batch_cost = one_of({0.05, 0.13, 0.26, 0.6, 1.0});
    variant_.servers[0] = servers;
    variant_.servers[0].batch = 16;
    return "batch = 16 in place of 1";
  }

  // Most often a quick model that batches, with 3 to 20 robots for each GPU.
  Servers& draw_gpus() {
    Servers& gpus = reference_.servers[0];
    if (chance(0.75)) {
      gpus.slots = 1;
      gpus.median_ms *= one_of({0.12, 0.2});
      gpus.batch = one_of({5, 8, 16});
      gpus.batch_cost = one_of({0.13, 0.26});
      gpus.count = scattered(2, 10);
      reference_.robots[0].count = gpus.count * scattered(3, 20);
    }
    return gpus;
  }

  std::string form_pods() {
    const int count = draw_gpus().count;
    variant_ = reference_;
    const int pod = variant_.servers[0].pod = one_of({4, 8, 10});
    return fmt::format("{} GPUs in pods of up to {}, and not each by itself", count, pod);
  }

  std::string spoil_gpu() {
    Servers& gpus = draw_gpus();
    gpus.count = std::min(gpus.count, 9);
    gpus.pod = gpus.count + 1;
    variant_ = reference_;
    const std::string target = fmt::format("pool:{}", below(++variant_.servers[0].count));
    const std::string_view kind = one_of({"kill", "pause", "rejects", "wrong_plans", "slow"});
    Table fault = fault_of(kind, target);
    if (kind == "slow") fault.set("factor", scattered(700.0, 2000.0) / gpus.median_ms);
    fault.set("at_s", one_of({0, kFailsAtS}));
    variant_.fault = fault.text();
    return fmt::format("one more GPU in a pod of {}, with the fault {}", gpus.count, kind);
  }

  Property property_;
  Fleet reference_;
  Fleet variant_;
};

}  // namespace

Pair draw_pair(Property property, std::uint64_t seed) { return PairDraw(property, seed).pair(); }

}  // namespace leash::search
