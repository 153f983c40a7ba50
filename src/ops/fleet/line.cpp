#include "ops/fleet/line.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>
#include <vector>

#include "ops/names.h"

namespace leash::ops {
namespace {

constexpr double kThinLineQueuesS = 0.015;
constexpr double kThinLineLoses = 0.03;
// A nearer server stands at the site.
constexpr std::uint32_t kBeyondLineUs = 1000;
// Sites notice a dead pool at different moments, and the last must not make the first seem cut off.
constexpr std::uint32_t kHeardLaterByMs = 2000;

using Group = std::vector<const ServerState*>;

bool is_silent(const ServerState* server) { return health_of(*server) == kServerUnheard; }

// Few enough are below it that a link or two which have carried little do not decide.
double lower_quartile(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 4];
}

// The site hears none of them, and another site hears one, or with `or_its_pool` one like it.
bool is_cut_from(const Group& group, const SharedServers& region, bool or_its_pool) {
  if (!std::ranges::all_of(group, is_silent)) return false;
  std::int64_t here_ms = UINT32_MAX, elsewhere_ms = UINT32_MAX;
  for (const ServerState* server : group) {
    const bool by_pool = or_its_pool && !server->pool().empty();
    const auto ago_ms = region.heard_ms_ago(server->pool(), by_pool ? "" : server->name());
    if (!ago_ms) continue;
    here_ms = std::min<std::int64_t>(here_ms, server->silent_ms());
    elsewhere_ms = std::min<std::int64_t>(elsewhere_ms, *ago_ms);
  }
  return here_ms - elsewhere_ms >= kHeardLaterByMs;
}

bool may_borrow(const RelayState& relay) {
  return relay.site().planned_slots() > 0 && relay.site().max_slots() > 0;
}

Line line_to_none(const States& states, const SharedServers& region, bool takes_turns) {
  if (std::ranges::none_of(states.relays(), may_borrow) || !unseen_relays(states).empty() ||
      !(region.have_settled() || takes_turns)) {
    return {};
  }
  const auto is_new = [](const RelayState& relay) { return relay.up_ms() < kLinkedWithinMs; };
  if (std::ranges::all_of(states.relays(), is_new)) return {.never_heard = true};
  return {.state = region.have_settled() ? Line::kCut : Line::kSilent, .never_heard = true};
}

Line measure(const Group& servers, const States& states) {
  // Traffic is periodic, so a full line may drop only one relay's packets.
  std::map<std::string_view, float> worst_loss;
  for (const RelayState& relay : states.relays()) {
    for (const ServerState& server : relay.servers()) {
      float& worst = worst_loss[server.name()];
      if (!is_silent(&server)) worst = std::max(worst, server.loss());
    }
  }
  std::vector<double> round_trips, queued, losses;
  for (const ServerState* server : servers) {
    if (is_silent(server)) continue;
    round_trips.push_back(server->round_trip_us() / 1e6);
    queued.push_back(round_trips.back() - server->least_round_trip_us() / 1e6);
    losses.push_back(worst_loss[server->name()]);
  }
  if (round_trips.empty()) return {};
  Line line{.round_trip_s = lower_quartile(round_trips),
            .queued_s = lower_quartile(queued),
            .loss = lower_quartile(losses)};
  for (const RelayState& relay : states.relays()) {
    if (relay.has_line_mbit_s()) line.mbit_s = line.mbit_s.value_or(0) + relay.line_mbit_s();
  }
  const bool thin = line.mbit_s || line.queued_s > kThinLineQueuesS || line.loss > kThinLineLoses;
  line.state = thin ? Line::kThin : Line::kWell;
  return line;
}

}  // namespace

void SharedServers::add(const States& site) {
  for (const RelayState& relay : site.relays()) {
    for (const ServerState& server : relay.servers()) {
      if (!server.shared() || server.leaving() || is_silent(&server)) continue;
      have_settled_ |= server.known_ms() >= kLinkedWithinMs;
      for (const std::string& name : {server.name(), std::string()}) {
        std::uint32_t& ago_ms =
            heard_ms_ago_.try_emplace({server.pool(), name}, UINT32_MAX).first->second;
        ago_ms = std::min(ago_ms, server.silent_ms());
      }
    }
  }
}

std::optional<std::uint32_t> SharedServers::heard_ms_ago(const std::string& pool,
                                                         const std::string& name) const {
  const auto found = heard_ms_ago_.find({pool, name});
  return found == heard_ms_ago_.end() ? std::nullopt : std::optional(found->second);
}

Line line_to(Servers servers, const States& states, const SharedServers& region, bool takes_turns) {
  if (states.relays().empty()) return {};
  Group all, far;
  std::map<std::string, Group> pools;
  for (const ServerState* server : servers) {
    if (!server->shared() || server->leaving()) continue;
    all.push_back(server);
    pools[server->pool()].push_back(server);
    if (server->least_round_trip_us() > kBeyondLineUs) far.push_back(server);
  }
  if (all.empty()) return line_to_none(states, region, takes_turns);
  Line line = measure(far.empty() ? all : far, states);
  if (std::ranges::all_of(all, is_silent)) line.state = Line::kSilent;
  const auto is_lost = [&](const Group& some) { return is_cut_from(some, region, false); };
  if (is_cut_from(all, region, true) || is_lost(far) ||
      std::ranges::any_of(std::views::values(pools), is_lost)) {
    line.state = Line::kCut;
  }
  return line;
}

std::string CustomersLine::words() const {
  return fmt::format(
      "{:.1f} Mbit/s, {}. Frames of {:.0f} kB would fit, in place of {:.0f} kB", line->mbit_s(),
      line->carries_none() ? "too thin for even one robot" : "too thin for its robots",
      std::floor(line->fitting_bytes() / 1e3), line->frame_bytes() / 1e3);
}

std::vector<CustomersLine> thin_lines(const Registry& registry) {
  std::vector<CustomersLine> lines;
  for (const auto& [name, robot] : registry.robots()) {
    if (robot.state.has_thin_line() && wants_to_move(robot.state))
      lines.push_back({customer_of(robot.state.name()), &robot.state.thin_line()});
  }
  std::ranges::stable_sort(lines, {}, [](const CustomersLine& one) {
    return one.line->fitting_bytes() / std::max(1.0F, one.line->frame_bytes());
  });
  std::set<std::string_view> named;
  std::erase_if(lines, [&](const CustomersLine& one) { return !named.insert(one.site).second; });
  return lines;
}

}  // namespace leash::ops
