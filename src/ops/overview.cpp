#include "ops/overview.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace leash::ops {
namespace {

// A few robots have always just arrived. They are taken to be like the rest.
constexpr double kLeastRatedShare = 0.9;
// Robots look for a relay that has started within this time.
constexpr std::uint64_t kRelayFoundMs = 10'000;
constexpr double kLeastChance = 1e-3;
constexpr double kRelaysOfARobot = 2;
constexpr std::size_t kRelaysOfAServer = 4;

Figures figures_of(const Registry& registry) {
  double heard = 0, rated = 0, metres_per_s = 0, wanting = 0, fresh = 0;
  std::vector<std::uint32_t> waits_ms;
  for (const auto& [name, entry] : registry.robots()) {
    const RobotState& robot = entry.state;
    if (state_of(robot) == kUnheard) continue;
    ++heard;
    if (wants_to_move(robot)) waits_ms.push_back(robot.waited_ms());
    if (!robot.has_rates()) continue;
    ++rated;
    metres_per_s += robot.rates().metres_per_s();
    wanting += robot.rates().wanting_share();
    fresh += robot.rates().fresh_share();
  }
  Figures figures;
  if (heard == 0 && !registry.robots().empty()) return figures;
  std::ranges::sort(waits_ms);
  figures.wait_max_s = waits_ms.empty() ? 0 : waits_ms.back() / 1e3;
  figures.wait_p50_s = waits_ms.empty() ? 0 : waits_ms[(waits_ms.size() - 1) / 2] / 1e3;
  if (rated < kLeastRatedShare * heard) return figures;
  figures.metres_per_s = rated == 0 ? 0 : metres_per_s * heard / rated;
  if (wanting > 0) figures.fresh_share = std::min(fresh / wanting, 1.0);
  return figures;
}

}  // namespace

Overview::Overview(const States& round, const Registry& all)
    : states(round), registry(all), unseen(unseen_relays(round)) {
  if (unseen.empty()) served = versions_in(states);
  if (!states.relays().empty()) figures = figures_of(registry);

  std::map<std::string_view, std::size_t> steered;
  double settled = 0;  // Robots that hold their links. Two with one key take each other's.
  for (const auto& [name, robot] : registry.robots()) {
    ++robots_by_state[state_of(robot.state)];
    if (state_of(robot.state) != kUnheard) ++steered[robot.relay];
    if (state_of(robot.state) != kUnheard && !robot.state.doubled()) ++settled;
    if (auto trouble = trouble_of(robot.state, served)) {
      troubled.push_back({&robot.state, std::move(*trouble)});
    }
  }
  std::ranges::stable_sort(troubled, {}, [](const Troubled& one) { return one.trouble.kind; });

  const std::size_t up = states.relays().size() + unseen.size();
  const double passed_over = std::max(1 - kRelaysOfARobot / static_cast<double>(up), 0.0);
  for (const RelayState& relay : states.relays()) {
    const std::size_t robots = steered[relay.name()];
    relays.push_back({&relay, robots,
                      robots + relay.standbys() == 0 && relay.open() &&
                          relay.up_ms() > kRelayFoundMs &&
                          std::pow(passed_over, settled) < kLeastChance});
  }

  // A server leaves a relay without a word.
  const bool may_be_elsewhere = !unseen.empty() && up > kRelaysOfAServer;
  for (const auto& [name, server] : registry.servers()) {
    const bool unheard = health_of(server.state) == kServerUnheard;
    if (!server.state.leaving() && !(unheard && may_be_elsewhere)) servers.push_back(&server.state);
  }
}

}  // namespace leash::ops
