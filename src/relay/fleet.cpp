#include "relay/fleet.h"

#include <algorithm>
#include <limits>
#include <vector>

namespace leash::relay {
namespace {

// Peers give up on a link well before this, and dial again.
constexpr Duration kForgetAfter = 5s;

constexpr Duration kCourtingLasts = 1200ms;
// Long enough for a board to restart.
constexpr Duration kRememberFor = 2min;
// With more links than this to each relay, hashing gives every relay its servers.
constexpr std::size_t kFewServers = 16;
constexpr double kPinnedFirst = 0.01;

template <typename Map, typename Key>
auto* find_in(Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

}  // namespace

Fleet::Fleet(wire::Network& network, Duration max_wait, Counts& counts, std::uint64_t seed)
    : network_(network), max_wait_(max_wait), counts_(counts), random_(seed) {
  pool_for({});
}

void Fleet::add_robot(Instant now, LinkId link, const wire::Identity& peer) {
  if (const RobotLink* earlier = robot(peer.name)) remember(now, *earlier);
  RobotLink& added =
      robots_.try_emplace(link, now, wire::Channel(network_, link), peer).first->second;
  robots_by_name_[peer.name] = &added;
  if (const Departed* was = find_in(departed_, peer.name)) {
    added.allowance = was->allowance;
    added.earlier_wait = was->wait;
  }
}

void Fleet::remember(Instant now, const RobotLink& robot) {
  departed_[robot.name] = {now, robot.allowance, robot.unfinished_wait()};
}

void Fleet::add_server(Instant now, LinkId link, const wire::Identity& peer) {
  const auto added = servers_.try_emplace(link, now, wire::Channel(network_, link), peer.name);
  pool_for({}).add(now, added.first->second);
}

void Fleet::forget(Instant now, LinkId link) {
  if (RobotLink* gone = robot(link)) {
    if (gone->pool != nullptr) gone->pool->remove(*gone);
    if (robot(gone->name) == gone) {
      remember(now, *gone);
      robots_by_name_.erase(gone->name);
    }
    robots_.erase(link);
  }
  if (ServerLink* gone = server(link)) {
    gone->pool->remove(now, *gone);
    servers_.erase(link);
  }
}

void Fleet::sweep(Instant now) {
  std::vector<LinkId> silent;
  Pool& unpinned = pool_for({});
  count_suitors(now);
  std::erase_if(departed_, [&](const auto& entry) { return now - entry.second.at > kRememberFor; });
  for (auto& [link, robot] : robots_) {
    robot.drop_stale_frame(now);
    if (now - robot.heard() > kForgetAfter) silent.push_back(link);
  }
  lenders_ = 0;
  slots_by_version_.clear();
  for (auto& [link, server] : servers_) {
    if (now - server.heard() > kForgetAfter) silent.push_back(link);
    if (server.pool != &unpinned && server.pool->robots().empty()) {
      server.pool->remove(now, server);
      unpinned.add(now, server);
    }
    if (server.lent(now) == 0) continue;
    ++lenders_;
    slots_by_version_[server.model_version()] += server.lent(now);
  }
  std::erase_if(pools_, [&](const auto& entry) {
    return &entry.second != &unpinned && entry.second.robots().empty();
  });
  for (const LinkId link : silent) {
    network_.close(link);
    forget(now, link);
  }
}

void Fleet::count_suitors(Instant now) {
  Pool& unpinned = pool_for({});
  unpinned.clear_suitors();
  const bool deserted = pools_.size() == 1 && unpinned.robots().empty();
  bool courted = false;
  bool welcomes_one = false;
  for (const auto& [link, robot] : robots_) {
    if (now - robot.heard() >= kCourtingLasts) continue;
    const bool guest =
        robot.pool != nullptr && robot.pool != &unpinned && robot.profile().model_version().empty();
    if (!guest && !(robot.last().courting() && (!deserted || courtship_.goes_on(now)))) continue;
    unpinned.add_suitor(robot);
    courted = true;
    welcomes_one = welcomes_one || (deserted && welcome(robot) == wire::OPEN);
  }
  courtship_.review(now, deserted && courted && lenders_ > 0 && !welcomes_one);
}

bool Fleet::may_refer() const { return servers_.size() <= kFewServers && !is_short(); }

bool Fleet::is_short() const {
  return std::ranges::any_of(pools_, [](const auto& entry) { return entry.second.is_short(); });
}

void Fleet::place(Instant now, RobotLink& robot) {
  const std::string& version = robot.profile().model_version();
  Pool* wanted = nullptr;
  if (robot.attached()) wanted = version.empty() ? &pool_for_unpinned() : &pool_for(version);
  if (wanted == robot.pool) return;
  if (robot.pool != nullptr) robot.pool->remove(robot);
  if (wanted == nullptr) return;
  wanted->add(now, robot);
  robots_by_name_[robot.name] = &robot;
}

wire::Need Fleet::place(Instant now, ServerLink& server) {
  Pool* const unpinned = &pool_for({});
  Pool* pinned = find_in(pools_, server.model_version());
  if (pinned == nullptr) pinned = unpinned;
  const int lent = std::max(1, server.lent(now));
  // Pinned robots have no other servers to turn to, so they go first until one has a slot to spare.
  const auto level = [&](const Pool* pool, int extra) {
    const bool first = pool->slots() + std::min(extra, 0) < pool->largest_need() + 1;
    return pool->level(extra) *
           (pool != unpinned && first && pool->has_demand() ? kPinnedFirst : 1);
  };
  Pool* const needier = level(pinned, lent) < level(unpinned, lent) ? pinned : unpinned;
  const bool misplaced = server.pool != pinned && server.pool != unpinned;
  if (server.pool != needier &&
      (misplaced || server.lent(now) == 0 || level(needier, lent) < level(server.pool, -lent))) {
    server.pool->remove(now, server);
    needier->add(now, server);
  }
  wire::Need need;
  need.set_slots(server.pool->slots());
  // A benched server is worth nothing to anyone, so it stays where its faults are known.
  need.set_level_with_one_more(
      server.benched ? std::numeric_limits<float>::max()
                     : static_cast<float>(std::min(level(pinned, 1), level(unpinned, 1))));
  need.set_level_with_one_less(server.benched ? 0 : static_cast<float>(level(server.pool, -1)));
  return need;
}

wire::Welcome Fleet::welcome(const RobotLink& robot) {
  const std::string& version = robot.profile().model_version();
  const Pool& unpinned = pool_for_unpinned();
  const int* pinned = find_in(slots_by_version_, version);
  const int slots = version.empty() ? unpinned.slots() : pinned != nullptr ? *pinned : 0;
  const double need = robot.pool != nullptr ? robot.pace.need : unpinned.need_of(robot);
  if (slots == 0) return wire::EMPTY;
  return slots < need ? wire::SCANT : wire::OPEN;
}

RobotLink* Fleet::robot(LinkId link) { return find_in(robots_, link); }

RobotLink* Fleet::robot(const std::string& name) const {
  RobotLink* const* found = find_in(robots_by_name_, name);
  return found == nullptr ? nullptr : *found;
}

ServerLink* Fleet::server(LinkId link) { return find_in(servers_, link); }

// While pinned pools hold every server, the other robots are guests in the largest.
Pool& Fleet::pool_for_unpinned() {
  Pool& unpinned = pool_for({});
  if (unpinned.slots() > 0) return unpinned;
  const auto slots = [](const auto& entry) { return entry.second.slots(); };
  return std::ranges::max_element(pools_, {}, slots)->second;
}

Pool& Fleet::pool_for(const std::string& model_version) {
  return pools_.try_emplace(model_version, max_wait_, counts_, random_).first->second;
}

}  // namespace leash::relay
