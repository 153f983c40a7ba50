#include "ops/fleet/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "log/record.pb.h"
#include "ops/fleet/keyrings.h"
#include "ops/fleet/lateness.h"
#include "ops/fleet/orders.h"
#include "ops/fleet/versions.h"

namespace leash::ops {
namespace {

// Of the robots or the servers.
constexpr double kFaultShare = 0.25;
// A run of bad luck makes any server slow or wrong for a moment.
constexpr std::uint32_t kBenchedAfterMs = 1900;
constexpr double kBenchedWarningShare = 0.1;
constexpr double kOverloaded = 0.9;
// A relay that has started needs this long to find its servers and peers.
constexpr std::uint64_t kSettlingMs = 5000;
constexpr std::uint32_t kStalledAfterMs = 3000;
constexpr std::uint32_t kReasonComesMs = 1900;
constexpr auto kEffectsOfNoAir = std::to_array<std::string_view>(
    {"calls_late", "robots_without_plans", "robots_creeping", "stalled"});

using Names = std::vector<std::string_view>;

struct ServerNames {
  std::array<Names, kServerHealths.size()> by_health;
  Names untried;  // Since they were benched.
};

std::string names_of(const std::vector<const Trouble*>& robots) {
  Names names;
  for (const Trouble* one : robots) names.push_back(one->robot->name());
  return ": " + some_of(names);
}

// One of them that has the commonest trouble, with that trouble.
std::string typical_of(const std::vector<const Trouble*>& robots) {
  std::map<std::string_view, int> counts;
  for (const Trouble* one : robots) ++counts[one->words];
  const Trouble* typical = std::ranges::max(
      robots, {}, [&](const Trouble* one) { return one->vague ? 0 : counts[one->words]; });
  const RobotState& robot = *typical->robot;
  const bool halted_now = typical->kind == Trouble::kHalted && state_of(robot) != kHeld;
  const auto why = halted_now ? hindrance_of(robot) : std::nullopt;
  return fmt::format(", {} {}: {}", robots.size() > 1 ? "such as" : "namely", as_text(robot.name()),
                     why.value_or(typical->words));
}

std::string_view how_unheard(const std::vector<const Trouble*>& robots) {
  const auto is_unseen = [](const Trouble* one) { return one->robot->out_of_sight(); };
  if (std::ranges::none_of(robots, is_unseen)) return "silent (stopped, dead or cut off)";
  return std::ranges::all_of(robots, is_unseen)
             ? "at a relay that is out of sight, and not known to be well"
             : "silent (stopped, dead or cut off), or at a relay that is out of sight";
}

// Such as "1 of 20 servers is".
std::string part_of(std::size_t part, std::size_t whole, std::string_view noun) {
  return fmt::format("{} of {} {}", part, counted(whole, noun), part == 1 ? "is" : "are");
}

bool reaches(std::size_t part, double share, std::size_t whole) {
  return static_cast<double>(part) >= share * static_cast<double>(whole);
}

// One that has just attached has yet to say.
bool is_stalled(const RobotState& robot) {
  return wants_to_move(robot) && robot.waited_ms() > kStalledAfterMs &&
         robot.telemetry().unplanned_ms() > kStalledAfterMs;
}

bool is_starved(const RobotState& robot, double limit_s) {
  return limit_s > 0 && wants_to_move(robot) && robot.waited_ms() / 1e3 > limit_s;
}

Level fault_if(bool grave) { return grave ? Level::kFault : Level::kWarning; }

class Judge {
 public:
  explicit Judge(const Overview& fleet) : fleet_(fleet) {}

  std::vector<Finding> findings() && {
    if (fleet_.relays.empty()) return {no_relay()};
    judge_site();
    std::ranges::move(judge_orders(fleet_), std::back_inserter(findings_));
    judge_names();
    if (fleet_.states.customer().empty()) {
      all_just_woke() ? add_pause() : judge_servers();
      judge_relays();
    } else {
      judge_accounts();
    }
    std::ranges::move(judge_keyrings(fleet_.states), std::back_inserter(findings_));
    judge_slowdown();
    judge_slots();
    judge_robots();
    judge_sign_offs();
    judge_pool();
    judge_driving();
    std::ranges::move(judge_versions(fleet_.states), std::back_inserter(findings_));
    if (findings_.empty()) add_no_failure();
    put_thin_line_first();
    judge_radio();
    judge_customers_lines();
    std::ranges::stable_sort(findings_, std::greater(), &Finding::level);
    return std::move(findings_);
  }

 private:
  template <typename... Values>
  void add(Level level, std::string_view cause, fmt::format_string<Values...> words,
           Values&&... values) {
    findings_.push_back({level, cause, fmt::format(words, std::forward<Values>(values)...)});
  }

  void judge_names() {
    std::set<std::string_view> settled, relays;
    Names servers;
    const std::uint32_t oldest_ms =
        std::ranges::max(std::views::transform(fleet_.states.relays(), &RelayState::age_ms));
    for (const RelayState& relay : fleet_.states.relays()) {
      // A restart between two requests of a round also gives two states.
      if (relay.up_ms() > kSettlingMs + oldest_ms && !settled.insert(relay.name()).second) {
        relays.insert(relay.name());
      }
      relays.insert(relay.doubled_relays().begin(), relay.doubled_relays().end());
    }
    Names replicas;
    for (const ServerState* server : fleet_.servers) {
      if (server->doubled() && health_of(*server) != kServerUnheard)
        (server->pool().empty() ? servers : replicas).push_back(server->name());
    }
    if (!replicas.empty()) {
      add(Level::kFault, "key_doubled",
          "Two running replicas have one name: {}. Give each its own `replica`, which by default "
          "is its host's name.",
          some_of(replicas));
    }
    if (!relays.empty()) {
      add(Level::kFault, "relay_name_doubled",
          "Two running relays have one name: {}. Give each its own `name`. Until then, robots may "
          "be left out here.",
          some_of({relays.begin(), relays.end()}));
    }
    if (servers.empty()) return;
    add(Level::kFault, "key_doubled", "Two running servers use one key: {}. Give each its own.",
        some_of(servers));
  }

  void add_pause() {
    Names names;
    for (const RelayState& relay : fleet_.states.relays()) names.push_back(relay.name());
    add(Level::kFault, "relays_paused",
        "Every relay that answers has just woken from a pause, and nodes must find it again: {}.",
        some_of(names));
  }

  // The silence of the other nodes then says nothing of them.
  [[nodiscard]] bool all_just_woke() const {
    return std::ranges::all_of(fleet_.states.relays(), &RelayState::just_woke);
  }

  [[nodiscard]] Finding no_relay() const {
    if (fleet_.site.empty()) return {Level::kFault, "no_relay", "No relay answers."};
    const auto& silent = fleet_.states.silent();
    return {Level::kFault, "no_relay",
            fmt::format("No relay answers ({}). {}", silent.empty() ? "" : as_text(silent[0].why()),
                        fleet_.site == kUnnamedSite
                            ? "Give the address as SITE=HOST:PORT, so that its site is known."
                            : "The site's line is cut or choked, or its relays are down.")};
  }

  void judge_site() {
    if (fleet_.site.empty() || fleet_.site == kUnnamedSite) return;
    for (const RelayState& relay : fleet_.states.relays()) {
      if (site_of(relay).empty() || site_of(relay) == fleet_.site) continue;
      return add(Level::kFault, "wrong_site",
                 "An address that was given for this site leads to a relay of {}, so the figures "
                 "are not this site's. Correct the address.",
                 as_text(site_of(relay)));
    }
  }

  void add_line_down() {
    const Line& line = fleet_.line;
    const char* mend = line.never_heard ? " If it should borrow none, give it --max-slots 0." : "";
    if (line.state == Line::kCut) {
      add(Level::kFault, "line_cut",
          "The site's line is cut, or its pools have no key that it takes: other sites hear shared "
          "servers that it does not.{}",
          mend);
    } else {
      add(Level::kFault, "pools_silent",
          "{}: the site's line is cut, or they are all down or have no key that it takes.{}",
          line.never_heard ? "Robots take turns, and none of the shared servers is heard"
                           : "Every shared server has fallen silent",
          mend);
    }
  }

  void judge_losses(bool grave) {
    for (const bool shared : {false, true}) {
      auto pools = fleet_.pools;
      std::erase_if(pools, [&](const auto& pool) { return pool.second.shared != shared; });
      const std::string losses = losses_of(pools);
      if (losses.empty() || (shared && fleet_.line.is_down())) continue;
      add(std::max(fault_if(grave), level_of_losses(fleet_.pools)), "capacity_lost", "{}", losses);
      findings_.back().of_shared_pools = shared;
    }
  }

  void judge_line() {
    const Line& line = fleet_.line;
    if (line.never_heard) {
      add(Level::kUnknown, "line_unknown",
          "The site's relays have just started, and have yet to hear a shared server.");
    }
    const auto has_slots = [](const RelayState& relay) { return slots_of(relay).first > 0; };
    const auto lacks_only_a_slot = [&](const Trouble& one) {
      if (one.kind != Trouble::kNoPlans) return false;
      if (!one.vague && one.robot->cause() != wire::NO_SERVERS) return false;
      const std::string& pin = one.robot->model_version();
      return std::ranges::any_of(fleet_.servers, [&](const ServerState* server) {
        return server->shared() && health_of(*server) == 0 &&
               (pin.empty() || pin == server->model_version());
      });
    };
    if (fleet_.unseen.empty() && std::ranges::none_of(fleet_.states.relays(), has_slots) &&
        std::ranges::any_of(fleet_.troubles, lacks_only_a_slot)) {
      add(Level::kFault, "no_share",
          "Robots stand because no shared server lends the site a slot. Check its --max-slots, "
          "and that the pool has a slot for each site beyond the other sites' --reserved-slots.");
    }
    if (line.mbit_s) {
      add(Level::kWarning, "line_thin",
          "The site's line is too thin for its robots: it carries about {:.0f} Mbit/s.",
          *line.mbit_s);
    } else if (line.state == Line::kThin) {
      add(Level::kWarning, "line_thin",
          "The site's line is thin or full: packets to the shared servers queue for {:.0f} ms, and "
          "{:.0f}% are lost.",
          1e3 * line.queued_s, 100 * line.loss);
    }
  }

  // Relays try a server only with a robot's frame.
  [[nodiscard]] Versions versions_wanted() const {
    Versions pins;
    for (const auto& [name, robot] : fleet_.registry.robots()) {
      if (!wants_to_move(robot.state)) continue;
      pins.insert(robot.state.model_version());
      if (robot.state.on_fallback()) pins.insert("");
    }
    return pins;
  }

  [[nodiscard]] ServerNames sort_servers() const {
    const Versions wanted = versions_wanted();
    const bool any_well = std::ranges::any_of(
        fleet_.servers, [](const ServerState* server) { return health_of(*server) == 0; });
    ServerNames names;
    for (const ServerState* server : fleet_.servers) {
      const std::size_t health = fleet_.health_of(*server);
      const bool benched = health == kSlow || health == kLate || health == kWrong;
      // A server is cold for a moment whenever it starts, or connects to its model again.
      if ((benched || (health == kCold && any_well)) && server->unwell_ms() < kBenchedAfterMs)
        continue;
      const bool is_tried = wanted.contains("") || wanted.contains(server->model_version());
      (benched && !is_tried ? names.untried : names.by_health[health]).push_back(server->name());
    }
    return names;
  }

  void add_no_servers() {
    const auto& relays = fleet_.states.relays();
    if (fleet_.pools.empty() && fleet_.unseen.empty() &&
        std::ranges::any_of(relays, &RelayState::has_pool) &&
        std::ranges::none_of(relays, wants_slots)) {
      return add(Level::kUnknown, "pool_empty",
                 "No server is connected, and no robot wants one. The pool may have been scaled to "
                 "nothing.");
    }
    add(Level::kFault, "no_servers", "No server is connected.");
  }

  // The level comes from all that are out of work, whatever the cause.
  // A pod with no GPU in service is told of as any other server.
  void judge_gpus() {
    Names pods;
    std::size_t all = 0;
    std::size_t out = 0;
    for (const ServerState* server : fleet_.servers) {
      all += std::max(server->gpus(), 1U);
      if (health_of(*server) != 0 || server->gpus_serving() >= server->gpus()) continue;
      out += server->gpus() - server->gpus_serving();
      pods.push_back(server->name());
    }
    if (out == 0) return;
    add(fault_if(reaches(out, kFaultShare, all)), "gpus_out",
        "{} out of service, in {}. That server's log and its leash_gpu_state say which.",
        part_of(out, all, "GPU"), some_of(pods));
  }

  void judge_servers() {
    const ServerNames names = sort_servers();
    const auto count = [&](auto... healths) { return (names.by_health[healths].size() + ...); };
    const std::size_t all = fleet_.servers.size();
    std::size_t lost = 0;
    for (const PoolSums& pool : std::views::values(fleet_.pools)) lost += pool.lost_servers;
    const std::size_t out = lost + count(kServerUnheard, kCold);
    const std::size_t benched = count(kWrong, kSlow, kLate);
    // One that is benched still gets some work, and counts for half.
    const bool grave = reaches(2 * out + benched, 2 * kFaultShare, all + lost);

    if (fleet_.line.is_down()) add_line_down();
    judge_losses(grave);
    if (!fleet_.line.is_down()) judge_line();
    const bool in_view =
        fleet_.unseen.empty() || !std::ranges::all_of(fleet_.states.relays(), in_reserve);
    if (all == 0 && in_view) return add_no_servers();
    if (!names.untried.empty() && reaches(names.untried.size(), kBenchedWarningShare, all)) {
      add(Level::kUnknown, "servers_untried",
          "{} not known to have mended: {}. The last calls were slow or wrong, and no robot wants "
          "a plan now.",
          part_of(names.untried.size(), all, "server"), some_of(names.untried));
    }
    judge_gpus();
    if (out == 0 && !reaches(benched, kBenchedWarningShare, all)) return;
    const auto tell = [&](std::size_t health, std::string_view cause, std::string_view words) {
      if (count(health) == 0) return;
      add(fault_if(grave), cause, "{} {}: {}.", part_of(count(health), all, "server"), words,
          some_of(names.by_health[health]));
    };
    tell(kServerUnheard, "servers_unheard", "silent (stopped, dead or cut off)");
    tell(kCold, "servers_cold", "without a ready model");
    tell(kWrong, "servers_wrong", "failing, or answering wrongly");
    tell(kSlow, "servers_slow", "too slow");
    tell(kLate, "calls_late",
         fleet_.lacks_air ? "missing deadlines, which frames that wait for a full radio may explain"
                          : "missing deadlines, since the path from the relay loses or holds up "
                            "calls. Check that path's rate and MTU");
  }

  void judge_relays() {
    Names down, cut_off, isolated, draining, closed, apart, overloaded, unready;
    std::set<std::string_view> never_seen = fleet_.unseen, absent, members;
    bool died_unwatched = false;
    for (const SilentRelay& relay : fleet_.states.silent()) {
      if (relay.has_answered()) never_seen.erase(relay.name());
      if (fleet_.unseen.contains(relay.name())) continue;
      down.push_back(relay.name());
      died_unwatched |= !relay.has_answered();
    }
    const auto settled = [](const Overview::Relay& relay) {
      return relay.state->up_ms() > kSettlingMs && !relay.state->just_woke() && !relay.cut_off;
    };
    const auto peers = std::ranges::count_if(fleet_.relays, settled);
    const bool serving = std::ranges::any_of(fleet_.states.relays(), &RelayState::open);
    for (const Overview::Relay& relay : fleet_.relays) {
      const RelayState& state = *relay.state;
      if (relay.cut_off || relay.isolated)
        (relay.cut_off ? cut_off : isolated).push_back(state.name());
      if (!settled(relay)) continue;
      if (!state.open() && !in_reserve(state) && serving) {
        (state.draining() ? draining : closed).push_back(state.name());
      }
      if (state.directory_size() < peers) apart.push_back(state.name());
      if (state.busy_share() > kOverloaded) overloaded.push_back(state.name());
      if (state.orders_unready() && !state.catching_up() && gives_orders(state.zone()))
        unready.push_back(state.name());
      absent.insert(state.absent_seeds().begin(), state.absent_seeds().end());
      if (state.gives_orders() && !state.catching_up()) {
        members.insert(state.awaited().begin(), state.awaited().end());
      }
    }
    // Otherwise these are likely the same relays again.
    if (down.empty()) judge_absent(unheard_among(std::move(absent), fleet_.states));
    const std::size_t all = fleet_.relays.size() + fleet_.unseen.size() + down.size();
    const auto tell = [&](const Names& names, std::string_view cause, std::string_view words) {
      if (names.empty()) return;
      add(Level::kWarning, cause, "{} {}: {}.", part_of(names.size(), all, "relay"), words,
          some_of(names));
    };
    tell(down, "relay_down", "down");
    if (died_unwatched) {
      findings_.back().words += " It is not known whether any robot was left behind there.";
    }
    judge_members(unheard_among(std::move(members), fleet_.states));
    if (!fleet_.unseen.empty()) {
      add(Level::kWarning, "relays_unseen",
          "{} not answering, though other relays heard it in the last 3 s: {}. Any robots there "
          "are left out.{}",
          part_of(fleet_.unseen.size(), all, "relay"),
          some_of({fleet_.unseen.begin(), fleet_.unseen.end()}),
          never_seen.empty() ? "" : " If this lasts, see the relay's `http` key.");
    }
    tell(cut_off, "relay_cut_off", "cut off from every robot, server and other relay");
    tell(isolated, "relay_isolated", "cut off from every robot");
    tell(draining, "relay_draining", "draining");
    tell(closed, "relay_closed", "without servers");
    tell(apart, "relays_apart", "out of touch with other relays");
    tell(overloaded, "relay_overloaded", "overloaded");
    tell(unready, "orders_unready",
         "keeping orders from being confirmed, for want of a keyring that lists an operator, or of "
         "the other relays in `relays`");
  }

  [[nodiscard]] bool gives_orders(const std::string& zone) const {
    return std::ranges::any_of(fleet_.states.relays(), [&](const RelayState& relay) {
      return relay.gives_orders() && relay.zone() == zone;
    });
  }

  // A customer is told nothing of servers, and of hubs only this.
  void judge_accounts() {
    Names hubs;
    for (const SilentRelay& hub : fleet_.states.silent()) hubs.push_back(hub.name());
    if (!hubs.empty()) {
      add(Level::kUnknown, "relays_unseen", "Any robots at these hubs are left out: {}.",
          some_of(hubs));
    }
    if (all_just_woke()) add_pause();
  }

  // Relays that were never heard, or that have been silent for so long that they are forgotten.
  void judge_absent(const Names& addresses) {
    if (addresses.empty()) return;
    add(Level::kWarning, "relay_down",
        "No relay is heard at {}. Start it. If it is gone for good, follow \"Removing a relay\" "
        "in docs/deploy.md.",
        some_of(addresses));
  }

  // Of a site that gives orders. They may have neither an address nor a place in any config.
  void judge_members(const Names& missing) {
    if (missing.empty()) return;
    if (findings_.empty() || findings_.back().cause != "relay_down") {
      add(Level::kWarning, "relay_down", "A relay is missing.");
    }
    findings_.back().words += fmt::format(
        " After one more restart or failure, robots may stand until these are heard: {}. Name any "
        "that is gone for good in `retired`, in the other relays' configs.",
        some_of(missing));
  }

  // Each robot counts once, whatever the cause.
  [[nodiscard]] bool are_many_out_of_work() const {
    std::set<const RobotState*> out;
    for (const Trouble& one : fleet_.troubles) {
      if (is_kept_from_work(&one)) out.insert(one.robot);
    }
    const double limit_s = wait_limit_s();
    for (const auto& [name, robot] : fleet_.registry.robots()) {
      if (is_starved(robot.state, limit_s)) out.insert(&robot.state);
    }
    return reaches(out.size(), kFaultShare, fleet_.robots_with_tasks);
  }

  void judge_robots() {
    std::array<std::vector<const Trouble*>, Trouble::kNames.size()> by_kind;
    for (const Trouble& one : fleet_.troubles) by_kind[one.kind].push_back(&one);
    for (const Trouble& one : fleet_.lesser_troubles) by_kind[one.kind].push_back(&one);
    if (const auto& doubled = by_kind[Trouble::kDoubled]; !doubled.empty()) {
      add(Level::kFault, "key_doubled", "Two running robots use one key{}. Give each its own.",
          names_of(doubled));
    }
    const std::size_t all = fleet_.robots;
    const bool grave = are_many_out_of_work();
    const auto tell = [&](Trouble::Kind kind, std::string_view cause, std::string_view words,
                          const auto& detail) {
      const auto& robots = by_kind[kind];
      if (robots.empty()) return;
      const std::size_t gone =
          std::ranges::count_if(robots, [](auto* one) { return one->robot->has_sign_off(); });
      add(fault_if(grave && std::ranges::any_of(robots, is_kept_from_work)), cause, "{} {}{}.",
          part_of(robots.size(), all + gone, "robot"), words, detail(robots));
    };
    tell(Trouble::kStuck, "robots_stuck", "waiting for a person at `leash desk`", typical_of);
    tell(Trouble::kHalted, "robots_halted", "halted", typical_of);
    if (!all_just_woke())
      tell(Trouble::kUnheard, "robots_unheard", how_unheard(by_kind[Trouble::kUnheard]), names_of);
    tell(Trouble::kNoPlans, "robots_without_plans", "without plans", typical_of);
    tell(Trouble::kOnFallback, "robots_on_fallback", "on the fallback", typical_of);
    tell(Trouble::kCreeping, "robots_creeping", "creeping", typical_of);
    tell(Trouble::kDiskLow, "disk_low", "short of disk", names_of);
    tell(Trouble::kRadioDown, "radio_down", "short of a radio", names_of);
    tell(Trouble::kLogBehind, "log_behind", "behind with the archive", typical_of);
  }

  // A model may well be slower under a load that it carries, so this needs robots that suffer.
  void judge_slowdown() {
    const auto suffers = [](const Trouble& one) {
      return one.kind == Trouble::kCreeping || one.kind == Trouble::kNoPlans;
    };
    const std::optional<Slowdown>& slowdown = fleet_.slowdown;
    if (!slowdown || !(fleet_.short_pool || std::ranges::any_of(fleet_.troubles, suffers))) return;
    add(Level::kWarning, "model_slowed",
        "The model has slowed on {} of {}: a call takes {} ms, and took {} ms.", slowdown->servers,
        counted(fleet_.servers.size(), "server"), slowdown->now_ms, slowdown->best_ms);
  }

  void judge_slots() {
    const std::optional<ShortPool>& pool = fleet_.short_pool;
    if (!pool || !pool->withholds_slots()) return;
    add(Level::kWarning, "slots_withheld",
        "Robots take turns while the servers use only {} of their {} slots, since more calls at "
        "once seemed slower. See whether the model is throttled, or lower `slots`.",
        pool->slots, pool->slots_configured);
  }

  // A few robots may be taken off the floor in mid-task. Most of a fleet is another matter.
  void judge_sign_offs() {
    Names names;
    for (const auto& [name, robot] : fleet_.registry.robots()) {
      if (robot.state.sign_off().unfinished() > 0) names.push_back(name);
    }
    if (names.size() <= fleet_.robots) return;
    add(Level::kWarning, "tasks_dropped", "{} of {} signed off with unfinished tasks: {}.",
        names.size(), counted(fleet_.registry.robots().size(), "robot"), some_of(names));
  }

  void judge_pool() {
    const std::optional<ShortPool>& pool = fleet_.short_pool;
    if (!pool || pool->level == Shortage::MILD) return;
    add(fault_if(pool->level == Shortage::STARVING), "pool_too_short",
        "The pool is too short: a metre takes a robot {}, where max_wait_s asks for {}.",
        rough_time(pool->s_per_metre), rough_time(aim_s()));
  }

  [[nodiscard]] double aim_s() const {
    const auto& relays = fleet_.states.relays();
    return std::ranges::max_element(relays, {}, &RelayState::max_wait_ms)->max_wait_ms() / 1e3;
  }

  [[nodiscard]] double wait_limit_s() const {
    // On a pool that is too short, every robot's wait is long.
    const std::optional<ShortPool>& pool = fleet_.short_pool;
    const double usual_s = pool && pool->level != Shortage::MILD ? pool->s_per_metre : 0;
    return kStarvedAfterAims * std::max(aim_s(), usual_s);
  }

  void judge_driving() {
    const auto robots = fleet_.registry.robots() | std::views::values |
                        std::views::transform(&Registry::Robot::state);
    // The share is unknown while robots go from relay to relay in search of plans.
    if (fleet_.figures.fresh_share.value_or(0) == 0 && std::ranges::any_of(robots, is_stalled) &&
        fleet_.robots_by_state[wire::DRIVING] == 0 && fleet_.robots_by_state[wire::WAITING] > 0) {
      return add(Level::kFault, "stalled", "Robots want to move, and no plan drives any of them.");
    }
    const double limit_s = wait_limit_s();
    Names starved;
    bool planned = false;
    for (const RobotState& robot : robots) {
      if (!is_starved(robot, limit_s)) continue;
      starved.push_back(robot.name());
      planned |= robot.rates().fresh_share() > 0 && robot.rates().metres_per_s() == 0;
    }
    if (starved.empty()) return;
    add(fault_if(are_many_out_of_work()), "long_waits",
        "{} still waiting for a metre after {}: {}.{}",
        part_of(starved.size(), fleet_.robots, "robot"), rough_time(limit_s), some_of(starved),
        planned ? " The model's plans tell some to stay where they are." : "");
  }

  // Like a short pool, it is no failure until waits grow long.
  void judge_radio() {
    std::set<std::string_view> cells;
    std::size_t robots = 0;
    double lacking = 0, longest_s = 0;
    for (const auto& [name, robot] : fleet_.registry.robots()) {
      const RobotState& state = robot.state;
      if (!state.has_full_cell() || state.has_thin_line() || !wants_to_move(state)) continue;
      cells.insert(state.full_cell());
      ++robots;
      lacking += state.air_lacking();
      longest_s = std::max(longest_s, state.waited_ms() / 1e3);
    }
    if (robots == 0) return;
    std::erase_if(findings_, [](const Finding& found) { return found.level == Level::kWell; });
    const bool unnamed = cells.erase("") > 0;
    std::string which =
        cells.empty()
            ? ""
            : fmt::format("{} {} full: {}. ", counted(cells.size(), "radio cell"),
                          cells.size() == 1 ? "is" : "are", some_of({cells.begin(), cells.end()}));
    if (unnamed) which += "Frames queue on their way from robots that name no radio cell. ";
    add(longest_s > 2 * aim_s() ? Level::kWarning : Level::kShort, "radio_full",
        "{}{} taking turns, with {:.0f}% of the air needed. More servers will not help there: add "
        "channels, or send smaller frames.",
        which, part_of(robots, fleet_.robots, "robot"),
        100 * (1 - lacking / static_cast<double>(robots)));
    // A cause goes before its effects.
    const bool swamped = fleet_.lacks_air;
    const auto is_effect = [&](const Finding& found) {
      return found.cause == "long_waits" ||
             (swamped && std::ranges::count(kEffectsOfNoAir, found.cause) > 0);
    };
    Finding& full = findings_.back();
    for (const Finding& found : findings_) {
      if (swamped && is_effect(found)) full.level = std::max(full.level, found.level);
    }
    const auto last = findings_.end() - 1;
    std::rotate(std::find_if(findings_.begin(), last, is_effect), last, findings_.end());
  }

  void judge_customers_lines() {
    const std::vector<CustomersLine> lines = thin_lines(fleet_.registry);
    if (lines.empty()) return;
    std::erase_if(findings_, [](const Finding& found) { return found.level == Level::kWell; });
    const auto carries_none = [](const CustomersLine& one) { return one.line->carries_none(); };
    add(std::ranges::any_of(lines, carries_none) ? Level::kWarning : Level::kShort, "lines_thin",
        "Robots at {} are held back by their line, and more servers will not help. {} has {}.",
        counted(lines.size(), "site"), as_text(lines.front().site), lines.front().words());
  }

  // A cause goes before its effects.
  void put_thin_line_first() {
    const auto thin = std::ranges::find(findings_, "line_thin", &Finding::cause);
    const auto late = std::ranges::find(findings_, "calls_late", &Finding::cause);
    if (thin != findings_.end() && late != findings_.end())
      thin->level = std::max(thin->level, late->level);
  }

  // That alone is not enough for green.
  void add_no_failure() {
    const std::string servers = counted(fleet_.servers.size(), "server");
    const std::string relays = counted(fleet_.relays.size(), "relay");
    if (const std::string& site = fleet_.states.customer(); !site.empty()) {
      if (fleet_.robots == 0)
        return add(Level::kUnknown, "no_robots", "No robot of {} is connected.", site);
      return add(Level::kWell, "none", "{} has {} up.", site, counted(fleet_.robots, "robot"));
    }
    if (fleet_.robots == 0) {
      const std::size_t gone = fleet_.robots_by_state[kSignedOff];
      return add(Level::kUnknown, "no_robots", "{} and {} are up, and no robot is connected. {}",
                 relays, servers,
                 gone > 0 ? counted(gone, "robot") + " signed off."
                          : "If any is switched on, check its path to the relays.");
    }
    if (const auto lately = unusual_lateness(fleet_.states)) {
      add(Level::kUnknown, "answers_late",
          "{} of the last {} calls were late, or were overtaken. It is not known whether robots "
          "keep their pace.",
          lately->lost, lately->calls);
    } else if (const std::optional<ShortPool>& pool = fleet_.short_pool) {
      add(Level::kShort, "pool_short",
          "No failure was found. Robots take turns on {}, and {} waiting.", servers,
          part_of(pool->waiting, pool->wanting, "robot"));
    } else if (std::ranges::any_of(fleet_.states.relays(), &RelayState::turns_follow_slow_spell)) {
      add(Level::kUnknown, "pool_unknown",
          "Robots have had to take turns since servers were too slow, a moment ago. It is not yet "
          "known whether the pool is short.");
    } else {
      add(Level::kWell, "none", "{}, {} and {} are up.", counted(fleet_.robots, "robot"), relays,
          servers);
    }
  }

  const Overview& fleet_;
  std::vector<Finding> findings_;
};

}  // namespace

bool is_kept_from_work(const Trouble* one) {
  const RobotState& robot = *one->robot;
  const Trouble::Kind kind = one->kind;
  if (kind > Trouble::kNoPlans || !should_work(robot)) return false;
  // Its reason comes with its telemetry, which may be lost, and may be a local stop.
  if (robot.motion() == wire::HALTED && kind == Trouble::kHalted &&
      robot.telemetry().hindrance() == log::Hindrance::NONE) {
    return robot.halted_ms() >= kReasonComesMs;
  }
  return kind != Trouble::kHalted || !is_brief_stop(robot);
}

Level level_of_losses(const std::map<std::string, PoolSums>& pools) {
  std::size_t lost = 0, left = 0;
  for (const auto& [name, pool] : pools) {
    lost += pool.lost;
    left += pool.slots;
  }
  return fault_if(reaches(lost, kFaultShare, lost + left));
}

std::vector<Finding> judge(const Overview& fleet) { return Judge(fleet).findings(); }

}  // namespace leash::ops
