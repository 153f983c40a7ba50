#include "ops/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "relay/view.h"

namespace leash::ops {
namespace {

// Of the robots or the servers.
constexpr double kFaultShare = 0.25;
// A run of bad luck makes any server slow or wrong for a moment.
constexpr std::uint32_t kBenchedAfterMs = 1900;
constexpr double kBenchedWarningShare = 0.1;
constexpr double kBenchedFaultShare = 0.5;
constexpr double kOverloaded = 0.9;
// A relay that has started needs this long to find its servers and peers.
constexpr std::uint64_t kSettlingMs = 5000;
constexpr double kStalledAfterS = 3;
constexpr std::uint32_t kStarvedAfterAims = 4;
constexpr std::size_t kNamesInASentence = 3;

using Names = std::vector<std::string_view>;

// Such as "a, b, c and 7 more".
std::string some_of(const Names& names) {
  const std::size_t shown = std::min(names.size(), kNamesInASentence);
  const std::string text = as_text(fmt::to_string(fmt::join(std::span(names).first(shown), ", ")));
  return shown == names.size() ? text : fmt::format("{} and {} more", text, names.size() - shown);
}

std::string names_of(const std::vector<const Overview::Troubled*>& robots) {
  Names names;
  for (const Overview::Troubled* one : robots) names.push_back(one->robot->name());
  return ": " + some_of(names);
}

// One of them that has the commonest trouble, with that trouble.
std::string typical_of(const std::vector<const Overview::Troubled*>& robots) {
  std::map<std::string_view, int> counts;
  for (const Overview::Troubled* one : robots) ++counts[one->trouble.words];
  const Overview::Troubled* typical = std::ranges::max(
      robots, {}, [&](const Overview::Troubled* one) { return counts[one->trouble.words]; });
  const RobotState& robot = *typical->robot;
  const auto why = typical->trouble.kind == Trouble::kHalted ? hindrance_of(robot) : std::nullopt;
  return fmt::format(", {} {}: {}", robots.size() > 1 ? "such as" : "namely", as_text(robot.name()),
                     why.value_or(typical->trouble.words));
}

// Such as "1 of 20 servers is".
std::string part_of(std::size_t part, std::size_t whole, std::string_view noun) {
  return fmt::format("{} of {} {}", part, counted(whole, noun), part == 1 ? "is" : "are");
}

bool reaches(std::size_t part, double share, std::size_t whole) {
  return static_cast<double>(part) >= share * static_cast<double>(whole);
}

Level fault_if(bool grave) { return grave ? Level::kFault : Level::kWarning; }

class Judge {
 public:
  explicit Judge(const Overview& fleet) : fleet_(fleet) {}

  std::vector<Finding> findings() && {
    if (fleet_.relays.empty()) return {{Level::kFault, "no_relay", "No relay answers."}};
    judge_servers();
    judge_relays();
    judge_keyrings();
    judge_robots();
    judge_driving();
    if (findings_.empty()) add_well();
    std::ranges::stable_sort(findings_, std::greater(), &Finding::level);
    return std::move(findings_);
  }

 private:
  template <typename... Values>
  void add(Level level, std::string_view cause, fmt::format_string<Values...> words,
           Values&&... values) {
    findings_.push_back({level, cause, fmt::format(words, std::forward<Values>(values)...)});
  }

  void judge_servers() {
    using enum relay::ServerHealth;
    const std::size_t all = fleet_.servers.size();
    if (all == 0) return add(Level::kFault, "no_servers", "No server is connected.");
    std::array<Names, kServerHealths.size()> by_health;
    for (const ServerState* server : fleet_.servers) {
      const std::size_t health = health_of(*server);
      const bool benched =
          health == static_cast<std::size_t>(kSlow) || health == static_cast<std::size_t>(kWrong);
      if (!benched || server->unwell_ms() >= kBenchedAfterMs)
        by_health[health].push_back(server->name());
    }
    const auto tell = [&](std::size_t health, std::string_view cause, double warning, double fault,
                          std::string_view words) {
      const Names& names = by_health[health];
      if (names.empty() || !reaches(names.size(), warning, all)) return;
      add(fault_if(reaches(names.size(), fault, all)), cause, "{} {}: {}.",
          part_of(names.size(), all, "server"), words, some_of(names));
    };
    tell(kServerUnheard, "servers_unheard", 0, kFaultShare, "dead or cut off");
    tell(static_cast<std::size_t>(kCold), "servers_cold", 0, kFaultShare, "without a ready model");
    tell(static_cast<std::size_t>(kWrong), "servers_wrong", kBenchedWarningShare,
         kBenchedFaultShare, "failing, or answering wrongly");
    tell(static_cast<std::size_t>(kSlow), "servers_slow", kBenchedWarningShare, kBenchedFaultShare,
         "too slow");
  }

  void judge_relays() {
    Names down, isolated, closed, apart, overloaded;
    for (const SilentRelay& relay : fleet_.states.silent()) {
      if (!fleet_.unseen.contains(relay.name())) down.push_back(relay.name());
    }
    const auto settled = [](const Overview::Relay& relay) {
      return relay.state->up_ms() > kSettlingMs;
    };
    const auto peers = std::ranges::count_if(fleet_.relays, settled);
    const bool serving = std::ranges::any_of(fleet_.states.relays(), &RelayState::open);
    for (const Overview::Relay& relay : fleet_.relays) {
      const RelayState& state = *relay.state;
      if (relay.isolated) isolated.push_back(state.name());
      if (!settled(relay)) continue;
      if (!state.open() && serving) closed.push_back(state.name());
      if (state.directory_size() < peers) apart.push_back(state.name());
      if (state.busy_share() > kOverloaded) overloaded.push_back(state.name());
    }
    const std::size_t all = fleet_.relays.size() + fleet_.unseen.size() + down.size();
    const auto tell = [&](const Names& names, std::string_view cause, std::string_view words) {
      if (names.empty()) return;
      add(Level::kWarning, cause, "{} {}: {}.", part_of(names.size(), all, "relay"), words,
          some_of(names));
    };
    tell(down, "relay_down", "down");
    tell(isolated, "relay_isolated", "cut off from every robot");
    tell(closed, "relay_closed", "draining, or without servers");
    tell(apart, "relays_apart", "out of touch with other relays");
    tell(overloaded, "relay_overloaded", "overloaded");
  }

  void judge_keyrings() {
    std::map<std::string_view, Names> by_digest;
    for (const RelayState& relay : fleet_.states.relays()) {
      if (!relay.keyring_digest().empty())
        by_digest[relay.keyring_digest()].push_back(relay.name());
    }
    if (by_digest.size() < 2) return;
    std::vector<std::string> groups;
    groups.reserve(by_digest.size());
    for (const auto& [digest, names] : by_digest) {
      groups.push_back(fmt::format("{} on {}", as_text(digest), some_of(names)));
    }
    add(Level::kWarning, "keyrings_differ",
        "The relays' keyrings differ, so a revoked key may still work: {}.",
        fmt::join(groups, "; "));
  }

  void judge_robots() {
    std::array<std::vector<const Overview::Troubled*>, Trouble::kNames.size()> by_kind;
    for (const Overview::Troubled& one : fleet_.troubled) by_kind[one.trouble.kind].push_back(&one);
    if (const auto& doubled = by_kind[Trouble::kDoubled]; !doubled.empty()) {
      add(Level::kFault, "key_doubled", "Two running robots use one key{}. Give each its own.",
          names_of(doubled));
    }
    const std::size_t all = fleet_.registry.robots().size();
    const auto tell = [&](Trouble::Kind kind, std::string_view cause, std::string_view words,
                          const auto& detail) {
      const auto& robots = by_kind[kind];
      if (robots.empty()) return;
      // One that was parked may have been switched off.
      const std::size_t stopped = std::ranges::count_if(robots, [&](const Overview::Troubled* one) {
        return kind != Trouble::kDiskLow && one->robot->motion() != wire::PARKED;
      });
      add(fault_if(reaches(stopped, kFaultShare, all)), cause, "{} {}{}.",
          part_of(robots.size(), all, "robot"), words, detail(robots));
    };
    tell(Trouble::kHalted, "robots_halted", "halted", typical_of);
    tell(Trouble::kUnheard, "robots_unheard", "unheard", names_of);
    tell(Trouble::kNoPlans, "robots_without_plans", "without plans", typical_of);
    tell(Trouble::kDiskLow, "disk_low", "short of disk", names_of);
  }

  void judge_driving() {
    if (fleet_.figures.fresh_share == 0 && fleet_.figures.wait_max_s > kStalledAfterS &&
        fleet_.robots_by_state[wire::DRIVING] == 0 && fleet_.robots_by_state[wire::WAITING] > 0) {
      return add(Level::kFault, "stalled", "Robots want to move, and no plan drives any of them.");
    }
    std::uint32_t aim_ms = 0;
    for (const RelayState& relay : fleet_.states.relays()) {
      aim_ms = std::max(aim_ms, relay.max_wait_ms());
    }
    Names starved;
    for (const auto& [name, robot] : fleet_.registry.robots()) {
      if (aim_ms > 0 && state_of(robot.state) == wire::WAITING &&
          robot.state.waited_ms() > kStarvedAfterAims * aim_ms) {
        starved.push_back(name);
      }
    }
    if (starved.empty()) return;
    const std::size_t all = fleet_.registry.robots().size();
    add(fault_if(reaches(starved.size(), kFaultShare, all)), "long_waits",
        "{} still waiting for a metre after {}: {}.", part_of(starved.size(), all, "robot"),
        rough_time(kStarvedAfterAims * aim_ms / 1e3), some_of(starved));
  }

  void add_well() {
    const std::size_t robots = fleet_.registry.robots().size();
    if (std::ranges::any_of(fleet_.states.relays(), &RelayState::short_of_slots)) {
      add(Level::kShort, "pool_short", "Nothing has failed. {} take turns on {}.",
          counted(robots, "robot"), counted(fleet_.servers.size(), "server"));
    } else {
      add(Level::kWell, "none", "{}, {} and {} are up.", counted(robots, "robot"),
          counted(fleet_.relays.size(), "relay"), counted(fleet_.servers.size(), "server"));
    }
    if (fleet_.unseen.empty()) return;
    findings_.back().words +=
        fmt::format(" {} cannot be seen from here.", counted(fleet_.unseen.size(), "more relay"));
  }

  const Overview& fleet_;
  std::vector<Finding> findings_;
};

}  // namespace

std::vector<Finding> judge(const Overview& fleet) { return Judge(fleet).findings(); }

}  // namespace leash::ops
