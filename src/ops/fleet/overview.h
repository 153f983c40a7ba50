// The whole fleet in one round: each node once, and the figures that sum it up.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "ops/fleet/line.h"
#include "ops/fleet/pools.h"
#include "ops/fleet/registry.h"
#include "ops/fleet/trouble.h"
#include "ops/names.h"

namespace leash::ops {

// Each is absent while it is not known.
struct Figures {
  std::optional<double> metres_per_s;
  std::optional<double> fresh_share;
  std::optional<double> wait_p50_s;
  std::optional<double> wait_max_s;
  std::optional<double> slowest_stop_s;  // By odometry, since the robots' boots.
};

// A pool on which robots take turns. What is not known is 0.
struct ShortPool {
  Shortage::Level level = Shortage::MILD;
  double s_per_metre = 0;   // Of the mean robot, on the relay where that is worst.
  std::size_t servers = 0;  // That are well.
  std::size_t wanting = 0;  // Robots.
  std::size_t waiting = 0;  // Those of them that stand for want of a slot.
  std::size_t servers_wanted = 0;
  std::uint32_t expire_after_ms = 0;  // The commonest among the robots that want to move.
  std::vector<const RobotState*> longest_waits;
  // If the pool has several versions. Servers of another would not help those robots.
  Versions waiting_pins;
  // Of the servers that are well: the calls that they run at once, and that their configs allow.
  std::size_t slots = 0;
  std::size_t slots_configured = 0;

  // More servers might do the same, so they are not the first thing to try.
  [[nodiscard]] bool withholds_slots() const { return slots > 0 && 2 * slots <= slots_configured; }
};

// The servers that take over twice as long as they have shown that they can, by their medians.
struct Slowdown {
  std::size_t servers = 0;
  std::uint32_t now_ms = 0;
  std::uint32_t best_ms = 0;
};

// What a site is judged by, beyond its own relays' word.
struct Surroundings {
  SharedServers shared;
  std::set<std::uint64_t> drained;  // Boots of servers.
};

// Beside named sites, it has the relays whose keyring names none, or that have never answered.
inline constexpr std::string_view kUnnamedSite = "(unnamed)";

// It points into what it is made from.
struct Overview {
  struct Relay {
    const RelayState* state = nullptr;
    std::size_t robots = 0;  // That it steers.
    bool isolated = false;   // It hears no robot, though chance cannot explain that.
    bool cut_off = false;    // It hears nobody at all, while other relays do.
  };

  Overview(const States& round, const Registry& all, std::string watched_as = "",
           const SharedServers& shared = {});

  // An index into kServerHealths, in the light of the whole fleet.
  [[nodiscard]] std::size_t health_of(const ServerState& server) const;

  const States& states;
  const Registry& registry;
  std::string site;  // Empty if it is watched by itself.
  std::set<std::string_view> unseen;
  std::vector<Relay> relays;
  std::vector<const ServerState*> servers;  // Without those that drained, or silent replicas.
  std::optional<Versions> served;           // Absent if a relay that is unseen may have more.
  std::vector<Trouble> troubles;            // Each robot's worst, worst first.
  std::vector<Trouble> lesser_troubles;
  std::array<std::size_t, kRobotStates.size()> robots_by_state{};
  std::size_t robots = 0;  // Without those that have signed off.
  std::size_t robots_with_tasks = 0;
  bool lacks_air = false;  // Most of the robots that want to move do.
  Figures figures;
  std::map<std::string, PoolSums> pools;
  Line line;
  std::optional<ShortPool> short_pool;
  std::optional<Slowdown> slowdown;  // Only if that is half of them.
};

}  // namespace leash::ops
