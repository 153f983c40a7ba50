#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <sstream>
#include <string_view>

#include "lab/scenario/fault.h"
#include "lab/search/bases.h"
#include "lab/search/cases.h"
#include "lab/search/drawing.h"
#include "lab/search/landscape.h"

namespace leash::search {
namespace {

constexpr double kStormEndsS = 22;
constexpr double kRunEndsS = 32;

struct Group {
  std::string_view name;
  int count;
};

class Draw : private Dice {
 public:
  Draw(std::uint64_t seed, bool with_media, bool with_pods)
      : Dice("trial", seed),
        extras_("extras", seed),
        tasks_("tasks", seed),
        flaws_("flaws", seed),
        bases_("bases", seed),
        spells_("spells", seed),
        holds_("holds", seed),
        with_pods_(with_pods) {
    trial_.fleet = fmt::format("seed = {}\nwarmup_s = 0\nduration_s = {}\n", seed, kRunEndsS);
    // A lossy radio or a late answer can hold up a handful of robots by sheer bad luck. Small
    // fleets get those only as faults, which end.
    rough_ = chance(0.4);
    if (with_media) draw_landscape(seed);
    draw_limits();
    draw_robots("pickers", rough_ ? scattered(12, with_pods ? 80 : 40) : scattered(1, 16), false);
    if (chance(0.4)) draw_robots("dwellers", scattered(1, 12), true);
    draw_relays();
    draw_servers();
    for (int count = scattered(1, 14); count > 0; --count) draw_fault();
    while (extras_.chance(0.25)) draw_speed_limit();
    while (tasks_.chance(0.3)) draw_order();
    while (extras_.chance(0.2)) draw_overload();
    while (spells_.chance(0.4)) draw_bad_spell();
    while (with_pods && chance(0.7)) draw_gpu_fault();
    while (landscape_ && landscape_->dice().chance(0.6)) {
      Table fault = landscape_->draw_fault();
      add_at_any_time(fault, landscape_->dice(), 0.05, 10.0);
    }
  }

  [[nodiscard]] const Trial& trial() const { return trial_; }

 private:
  void draw_landscape(std::uint64_t seed) {
    const int relays = Dice("relays", seed).one_of({1, 2, 3, 4, 7});
    trial_.fleet += landscape_.emplace(seed, relays).text();
    if (landscape_->has_places()) relays_.push_back({"relays", relays});
  }

  void draw_limits() {
    Table table("[limits]");
    const int accept_ms = table.set("accept_within_ms", one_of({500, 500, 500, 430, 300}));
    expire_ms_ = table.set("expire_after_ms", one_of({500, 500, 500, 1500, 1500, 2000, 777, 410}));
    budget_ms_ = std::min(accept_ms, expire_ms_ - 40);
    if (chance(0.4)) {
      const double speed = table.set("max_speed", scattered(0.2, 3.0));
      table.set("max_accel", scattered(0.5, 8.0));
      const double brake = table.set("brake", speed / 0.26 * scattered(1.01, 3.0));
      const double turn = table.set("max_turn_rate", scattered(0.8, 3.0));
      table.set("max_turn_accel", scattered(2.0, 12.0));
      const double turn_brake = table.set("turn_brake", turn / 0.26 * scattered(1.01, 3.0));
      ramp_ms_ = 1e3 * std::max(speed / brake, turn / turn_brake);
    }
    trial_.fleet += table.text();
  }

  void draw_clocks(Table& table) {
    if (!chance(0.3)) return;
    table.set("clock_offset_ms", one_of({0, 5'000, 3'600'000}));
    table.set("clock_drift_ppm", one_of({0, 100, 1'000}));
  }

  void draw_robots(std::string_view name, int count, bool dwells) {
    Table table("[[robots]]");
    robots_.push_back({table.set("name", name), table.set("count", count)});
    if (chance(0.1)) table.set("model_version", "pool-1");
    table.set("weight", one_of({1, 1, 2, 5}));
    table.set_range("trip_m", 1, one_of({3, 10, 40}));
    if (dwells) table.set_range("dwell_s", 0, one_of({0.1, 1.0, 6.0}));
    if (dwells && chance(0.3)) table.set("start_at_s", uniform(0, 10));
    table.set("chain", extras_.chance(0.3));
    table.set("in_step", chance(0.3));
    table.set("camera_fps", one_of({15, 15, 15, 10, 30}));
    const int frame_kb = table.set("frame_kb", one_of({1, 1, 4, 4, 24, rough_ ? 24 : 100}));
    double delays_ms = table.set("camera_ms", one_of({0, 0, 10, 35}));
    delays_ms += 2 * table.set("delay_ms", one_of({0, 3, 3, 10}));
    delays_ms += 2 * table.set("jitter_ms", one_of({0, 1, 1, 10}));
    delays_ms += table.set("sync_ms", one_of({0, 0, 5, 19, 30}));
    delays_ms += draw_tasks(table, frame_kb);
    const DrawnBase base = draw_base(bases_, table, ramp_ms_);
    budget_ms_ = std::min(budget_ms_, expire_ms_ - 40 - base.costs_ms);
    delays_ms_ = std::max(delays_ms_, delays_ms);
    if (rough_) table.set("loss", one_of({0.0, 0.002, 0.02}));
    table.set("duplicate", one_of({0.0, 0.0, 0.05}));
    draw_clocks(table);
    if (landscape_) landscape_->settle_robots(table, frame_kb <= 24);
    Table limits("[robots.limits]");
    limits.set("base_timeout_ms", base.timeout_ms);
    if (extras_.chance(0.3)) draw_own_limits(limits);
    trial_.fleet += table.text() + limits.text();
  }

  // Returns how much older the other cameras make a frame, in ms.
  int draw_tasks(Table& table, int frame_kb) {
    if (tasks_.chance(0.3)) table.set("priority", tasks_.one_of({0.5, 1.0, 3.0}));
    if (says_done_ && tasks_.chance(0.6)) table.set("until_done", true);
    if (tasks_.chance(0.25)) table.set("goal_kb", tasks_.one_of({1, 8, 24}));
    if (frame_kb > 4 || !tasks_.chance(0.3)) return 0;
    table.set("views", tasks_.one_of({1, 1, 3}));
    return table.set("views_lead_ms", tasks_.one_of({0, 5, 16}));
  }

  // None of them makes a plan of the fleet's model less welcome.
  void draw_own_limits(Table& table) {
    table.set("stop_within_m", extras_.one_of({0.0, 0.05, 0.15, 1.0}));
    if (extras_.chance(0.5)) table.set("max_accel", extras_.scattered(0.4, 8.0));
    if (extras_.chance(0.5))
      table.set("expire_after_ms", std::min(2000, expire_ms_ + extras_.scattered(7, 1500)));
  }

  void draw_relays() {
    Table table("[relays]");
    if (relays_.empty()) {
      relays_.push_back({"relays", table.set("count", one_of({1, 2, 2, 3, 4, 4, 7}))});
      if (chance(0.15)) table.set("join_at_s", uniform(1, 15));
    }
    table.set("max_wait_s", one_of({15, 15, 4}));
    table.set("uplink", one_of({"paced", "paced", "paced", "all"}));
    table.set("cpu_factor", extras_.one_of({1, 1, 1, 1, 4, 10}));
    draw_clocks(table);
    trial_.fleet += table.text();
  }

  void draw_servers() {
    const double per_robot = scattered(rough_ ? 1.0 : 0.3, 6.0);
    // A quick model that batches carries about ten robots on each GPU.
    quick_ = with_pods_ && chance(0.7);
    const int slots =
        std::max(with_pods_ ? 2 : 1,
                 static_cast<int>(per_robot * robots_.front().count) / (quick_ ? 10 : 1));
    draw_pool("pool", slots);
    if (chance(0.3)) draw_pool("spare", 1 + slots / 4);
  }

  void draw_pool(std::string_view name, int slots) {
    Table table("[[servers]]");
    if (with_pods_) table.set("pod", one_of({2, 4, 8, 10}));
    const int each = table.set("slots", quick_ ? 1 : one_of({1, 1, 2, 4}));
    servers_.push_back({table.set("name", name), table.set("count", (slots + each - 1) / each)});
    table.set("model_version", fmt::format("{}-1", name));
    // The healthy fleet can drive: an answer is in time unless it is far out on the curve.
    const double sigma = table.set("sigma", rough_ ? 0.12 : 0.04);
    const double longest_ms = (budget_ms_ - delays_ms_ - 25) / std::exp((rough_ ? 2 : 5) * sigma);
    const double share = quick_ ? one_of({0.1, 0.15, 0.25}) : one_of({1.0, 1.0, 0.8, 0.5, 0.2});
    medians_ms_.push_back(table.set("median_ms", longest_ms * share));
    table.set("tail_share", rough_ ? one_of({0.02, 0.05}) : 0.0);
    table.set("cancel_step_ms", one_of({35, 35, 0}));
    if (quick_ || extras_.chance(0.3)) {
      table.set("batch", quick_ ? one_of({5, 8, 16}) : extras_.one_of({2, 4, 16}));
      table.set("batch_cost", extras_.one_of({0.0, 0.05, 0.26}));
      draw_flaws(table, name);
    }
    if (says_done_) table.set("says_done", true);
    if (rough_) table.set("bad_share", one_of({0.0, 0.0, 0.05}));
    draw_clocks(table);
    if (landscape_) landscape_->settle_servers(table);
    trial_.fleet += table.text();
  }

  // None of these keeps the model from answering single frames.
  void draw_flaws(Table& table, std::string_view name) {
    if (flaws_.chance(0.2)) table.set("compile_ms", flaws_.one_of({100, 500}));
    if (flaws_.chance(0.3)) {
      table.set("fails_over_rows", flaws_.one_of({1, 2, 5}));
      table.set("failing_from_s", flaws_.one_of({0.0, flaws_.uniform(1, 15)}));
      if (flaws_.chance(0.5)) table.set("failing_for_s", flaws_.uniform(1, 5));
    }
    if (flaws_.chance(0.6)) return;
    flaws_.chance(0.5) ? void(table.set("reverses_rows", true))
                       : void(table.set("computes_rows", flaws_.one_of({1, 3, 5})));
    // A robot that is pinned to the old version would stand for good.
    if (name != "spare" || flaws_.chance(0.3)) return;
    table.set("reloaded_version", "spare-2");
    table.set("reload_at_s", flaws_.uniform(1, 15));
  }

  std::string draw_target(const std::vector<Group>& groups) {
    const auto& [name, count] = groups[below(groups.size())];
    const int first = below(count);
    switch (below(3)) {
      case 0:
        return std::string(name);
      case 1:
        return fmt::format("{}:{}", name, first);
      default:
        return fmt::format("{}:{}-{}", name, first, first + below(count - first));
    }
  }

  const std::vector<Group>& any_role() {
    return *one_of({&robots_, &relays_, &relays_, &servers_});
  }

  // Faults crowd around a few moments, so that they overlap, and one begins as another ends.
  void draw_time(Table& table, double shortest_s, double longest_s) {
    const double lasts_s = table.set("for_s", scattered(shortest_s, longest_s));
    double at_s = uniform(0, kStormEndsS - lasts_s);
    if (chance(0.6)) {
      at_s = moments_s_[below(moments_s_.size())];
      at_s += one_of({-1.0, 0.0, 1.0}) * 0.5;
      at_s += chance(0.5) ? scattered(0.001, 0.5) : 0;
    }
    at_s = table.set("at_s", std::clamp(at_s, 0.0, kStormEndsS - lasts_s));
    moments_s_.insert(moments_s_.end(), {at_s, at_s + lasts_s});
  }

  void draw_fault() {
    Table table("[[faults]]");
    switch (below(14)) {
      case 0:
      case 1:
      case 2:
        table.set("kind",
                  one_of({"kill", "kill", "pause", "pause", "power_loss", "wipe", "drain"}));
        table.set("target", draw_target(any_role()));
        break;
      case 3:
      case 4:
        table.set("kind", "cut");
        table.set("target", draw_target(any_role()));
        if (chance(0.7)) table.set("from", draw_target(any_role()));
        table.set("one_way", chance(0.4));
        break;
      case 5:
      case 10:
        draw_link(table);
        break;
      case 6:
        set_kind(table, one_of({"disk_stall", "disk_full", "power_loss", "local_stop",
                                "camera_stall", "failover"}));
        table.set("target", draw_target(robots_));
        break;
      case 7:
        draw_oddity(table);
        break;
      case 8:
        return draw_stutter();
      case 9:
        return draw_bad_disk_and_power_cut();
      default:
        return draw_ambush(table);
    }
    draw_time(table, chance(0.5) ? 0.005 : 0.5, 8);
    trial_.faults.push_back(table.text());
  }

  void add_at_any_time(Table& fault, Dice& dice, double shortest_s, double longest_s) {
    const double lasts_s = fault.set("for_s", dice.scattered(shortest_s, longest_s));
    fault.set("at_s", dice.uniform(0, kStormEndsS - lasts_s));
    trial_.faults.push_back(fault.text());
  }

  void draw_order() {
    Table table("[[faults]]");
    if (tasks_.chance(0.4)) {
      table.set("kind", "priority");
      table.set("to", tasks_.one_of({0.01, 2.0, 1000.0}));
    } else {
      table.set("kind", "pin");
      table.set("model_version", tasks_.one_of({"pool-1", "spare-1", "spare-1", "none"}));
      if (tasks_.chance(0.6)) table.set("fallback_version", "pool-1");
    }
    table.set("target", robots_[tasks_.below(robots_.size())].name);
    add_at_any_time(table, tasks_, 0.005, 12.0);
  }

  void draw_overload() {
    Table table =
        fault_of("slow_cpu", extras_.one_of({"relays", "relays", "relays:0", "pool", "pickers"}));
    table.set("factor", extras_.scattered(10.0, 300.0));
    add_at_any_time(table, extras_, 0.5, 12.0);
  }

  // The spare servers may be a canary meanwhile, and for a while after.
  void draw_bad_spell() {
    const int group = spells_.below(servers_.size());
    const std::string_view name = servers_[group].name;
    const std::string target = fmt::format("{}:{}%", name, spells_.one_of({1, 50, 100, 100}));
    Table fault = server_fault_of(spells_, target, medians_ms_[group]);
    add_at_any_time(fault, spells_, 0.5, 20.0);
    if (group == 0 || spells_.chance(0.3)) return;
    Table pin = fault_of("pin", robots_.front().name);
    pin.set("model_version", "spare-1");
    pin.set("fallback_version", "pool-1");
    add_at_any_time(pin, spells_, 8.0, 21.0);
  }

  // A pause may outlast an adapter's patience.
  void draw_gpu_fault() {
    const int group = below(servers_.size());
    const int gpu = below(servers_[group].count);
    const std::string target = fmt::format("{}:{}", servers_[group].name, gpu);
    Table fault = chance(0.3) ? server_fault_of(*this, target, medians_ms_[group])
                              : fault_of(one_of({"kill", "pause", "power_loss", "drain"}), target);
    add_at_any_time(fault, *this, 0.05, 18.0);
  }

  void draw_speed_limit() {
    Table table = fault_of("speed_limit", robots_[extras_.below(robots_.size())].name);
    table.set("to", extras_.one_of({0.0, 0.1, 0.5, 0.9}));
    add_at_any_time(table, extras_, 0.005, 8.0);
  }

  void draw_link(Table& table) {
    table.set("kind", "link");
    table.set("target", draw_target(any_role()));
    table.set("delay_ms", scattered(one_of({1.0, 100.0}), 2'000.0));
    table.set("jitter_ms", scattered(1.0, 600.0));
    table.set("loss", one_of({0.0, 0.02, 0.3}));
    table.set("duplicate", one_of({0.0, 0.1, 1.0}));
  }

  void draw_oddity(Table& table) {
    const std::string_view kind =
        table.set("kind", one_of({"misbehave", "misbehave", "slow", "clock_step"}));
    if (kind == "misbehave") {
      table.set("target", draw_target(relays_));
      table.set("share", one_of({0.05, 0.5, 1.0}));
    } else if (kind == "slow") {
      table.set("target", draw_target(servers_));
      table.set("factor", scattered(0.5, 4.0));
    } else {
      table.set("target", draw_target(any_role()));
      table.set("by_ms", one_of({-5'000, 5'000, -86'400'000, 7}));
    }
  }

  // Short freezes, one after another. `every_s` would never end.
  void draw_stutter() {
    const std::string target = draw_target(robots_);
    double at_s = uniform(0, kStormEndsS - 8);
    for (int count = scattered(3, 15); count > 0; --count) {
      Table table = fault_of("pause", target);
      table.set("at_s", at_s);
      at_s += table.set("for_s", scattered(0.005, 0.1));
      at_s += scattered(0.001, 0.4);
      trial_.faults.push_back(table.text());
    }
  }

  // Only a power cut shows what a robot did while its log was not durable.
  void draw_bad_disk_and_power_cut() {
    const std::string target = draw_target(robots_);
    const double at_s = uniform(1, kStormEndsS - 4);
    Table disk = fault_of(one_of({"disk_stall", "disk_full"}), target);
    disk.set("at_s", at_s);
    const double lasts_s = disk.set("for_s", scattered(0.02, 2.0));
    Table cut = fault_of("power_loss", target);
    cut.set("at_s", at_s + lasts_s * uniform(0.2, 1.2));
    cut.set("for_s", scattered(0.005, 1.0));
    trial_.faults.insert(trial_.faults.end(), {disk.text(), cut.text()});
  }

  void set_kind(Table& table, std::string_view kind) {
    table.set("kind", kind);
    if (kind == "local_stop") table.set("as_hold", holds_.chance(0.5));
  }

  void draw_ambush(Table& table) {
    set_kind(table, one_of({"disk_stall", "local_stop", "failover", "power_loss", "power_loss",
                            "pause", "pause", "kill", "disk_full"}));
    table.set("target", draw_target(robots_));
    table.set("at_step", lab::kStepNames[below(lab::kStepNames.size())]);
    table.set("share", one_of({0.1, 0.3, 1.0}));
    table.set("hold_ms", one_of({30, 100, 600}));
    draw_time(table, 2, 15);
    trial_.faults.push_back(table.text());
  }

  // For what would otherwise change every later draw of a seed: batches, chains, own limits and
  // more.
  Dice extras_;
  Dice tasks_;
  Dice flaws_;
  Dice bases_;
  Dice spells_;
  Dice holds_;
  const bool with_pods_;
  bool quick_ = false;
  bool says_done_ = tasks_.chance(0.4);
  std::optional<Landscape> landscape_;
  Trial trial_;
  int expire_ms_ = 0;
  double ramp_ms_ = 250;  // From top speed to rest.
  bool rough_ = false;
  double budget_ms_ = 0;  // From a capture until its plan must have started.
  double delays_ms_ = 0;  // The most of that which any robot spends outside the model.
  std::vector<Group> robots_;
  std::vector<Group> relays_;
  std::vector<Group> servers_;
  std::vector<double> medians_ms_;    // Of those.
  std::vector<double> moments_s_{0};  // At first, nodes know nothing of each other.
};

}  // namespace

Trial Trial::from_text(const std::string& text) {
  Trial trial;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line == "[[faults]]" || line == "[[orders]]") trial.faults.emplace_back();
    (trial.faults.empty() ? trial.fleet : trial.faults.back()) += line + '\n';
  }
  return trial;
}

Trial Trial::without_faults() const {
  Trial trial = *this;
  std::erase_if(trial.faults, [](const std::string& part) {
    return part.find("[[orders]]") == std::string::npos || part.find("for_s") != std::string::npos;
  });
  return trial;
}

std::string Trial::text() const {
  std::string text = fleet;
  for (const std::string& fault : faults) text += fault;
  return text;
}

Trial draw_trial(std::uint64_t seed, Property property) {
  if (property == Property::kOrders || property >= Property::kPersons)
    return draw_order_trial(seed, property);
  if (property == Property::kPods) return Draw(seed, Dice("pods", seed).chance(0.25), true).trial();
  return Draw(seed, property == Property::kRadiosAndPlaces, false).trial();
}

}  // namespace leash::search
