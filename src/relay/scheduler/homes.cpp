#include "relay/scheduler/homes.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "relay/scheduler/frames.h"

namespace leash::relay {
namespace {

// Under this load a pod's frames hardly wait, so a robot goes by what the pod can do for it.
constexpr double kLightLoad = 0.6;
// All relays' robots choose at once, by loads that are some calls old. With twice these, loads
// swing.
constexpr double kChoosiness = 4;
// A turn starts at the nearest pods, unless they cost this much more than another.
constexpr double kWorthOfNearest = 1.06;
constexpr double kChanceOfMove = 0.1;  // At each call, times the share of the price that it saves.
// A frame makes a longer detour than this only if its plan would still have so much time to spare.
constexpr double kShortDetourS = 0.005;
constexpr double kSpareAfterDetourS = 0.01;
// It first bears a queue that is longer by this share of the detour.
constexpr double kDetourBorne = 0.5;

bool can_house(const RobotLink& robot, const Tier& tier, const Pool& pool) {
  return tier.pods && robot.prospect.on(tier.id) != nullptr && !stays_on_site(robot, tier, pool);
}

// The load that the robot meets there, for what it drives on its credit.
double price_of(const ServerLink& pod, const RobotLink& robot) {
  return (pod.erratic ? 2 : 1) * std::max(kLightLoad, pod.load()) /
         robot.prospect.on(pod.tier->id)->yield();
}

// By chance, and mostly a cheap one. With `only`, one of that tier, and never `but`.
ServerLink* draw_pod(Instant now, const RobotLink& robot, Pool& pool, Random& random,
                     const Tier* only = nullptr, const ServerLink* but = nullptr) {
  ServerLink* drawn = nullptr;
  double total = 0;
  for (const Tier& tier : pool.tiers()) {
    if (!can_house(robot, tier, pool) || (only != nullptr && &tier != only)) continue;
    for (ServerLink* pod : tier.members()) {
      if (pod == but || !pod->serving(now)) continue;
      const double odds = pod->slots() * std::pow(price_of(*pod, robot), -kChoosiness);
      total += odds;
      if (random.uniform() * total <= odds) drawn = pod;
    }
  }
  return drawn;
}

// Of the tiers that have a pod for the robot other than `but`.
const Tier* nearest_tier(const RobotLink& robot, const Pool& pool,
                         const ServerLink* but = nullptr) {
  const Tier* nearest = nullptr;
  for (const Tier& tier : pool.tiers()) {
    const bool has_pod = std::ranges::any_of(tier.members(), [&](auto* pod) { return pod != but; });
    if (!has_pod || !can_house(robot, tier, pool)) continue;
    if (nearest == nullptr || tier.path_s() < nearest->path_s()) nearest = &tier;
  }
  return nearest;
}

// A farther pod that gives the same stride has the same price, and yet leaves each plan less slack.
ServerLink* first_home(Instant now, const RobotLink& robot, Pool& pool, Random& random) {
  ServerLink* any = draw_pod(now, robot, pool, random);
  if (any == nullptr) return nullptr;
  const Tier* nearest = nearest_tier(robot, pool);
  if (nearest->path_s() == any->tier->path_s()) return any;
  ServerLink* near = draw_pod(now, robot, pool, random, nearest);
  return near != nullptr && price_of(*near, robot) < kWorthOfNearest * price_of(*any, robot) ? near
                                                                                             : any;
}

}  // namespace

bool rides_pods(const RobotLink& robot, const Pool& pool) {
  if (!robot.turn || robot.prospect.options.empty()) return false;
  const Tier* booked = pool.tier(robot.turn->tier);
  if (booked == nullptr) booked = pool.tier(robot.prospect.options.front().tier);
  return booked != nullptr && booked->pods;
}

const ServerLink* home_of(const RobotLink& robot, const Pool& pool) {
  const ServerLink* pod = pool.find(robot.turn->home);
  return pod != nullptr && pod->tier != nullptr && can_house(robot, *pod->tier, pool) ? pod
                                                                                      : nullptr;
}

ServerLink* find_home(Instant now, RobotLink& robot, Pool& pool, Random& random) {
  const ServerLink* home = home_of(robot, pool);
  if (home == nullptr || !home->serving(now)) home = first_home(now, robot, pool, random);
  robot.turn->home = home != nullptr ? home->channel.link() : LinkId{};
  return pool.find(robot.turn->home);
}

void consider_moving(Instant now, RobotLink& robot, Pool& pool, Random& random) {
  const ServerLink* home = home_of(robot, pool);
  if (home == nullptr || !random.chance(kChanceOfMove)) return;
  const ServerLink* other = draw_pod(now, robot, pool, random);
  if (other != nullptr && random.chance(1 - price_of(*other, robot) / price_of(*home, robot)))
    robot.turn->home = other->channel.link();
}

std::optional<SecondPod> find_second(Instant now, const RobotLink& robot, const ServerLink& first,
                                     Pool& pool, Random& random) {
  // On a rough ride every queue is long. A frame that may hang a GPU must not tour the pods.
  if (!robot.turn || !first.tier->smooth || robot.held.refusals > 0 || robot.air.line_is_full ||
      robot.standing.strikes.is_suspect() || robot.is_late_alone(first.last_timely))
    return std::nullopt;
  const Tier* tier = nearest_tier(robot, pool, &first);
  if (tier == nullptr) return std::nullopt;
  const RobotTiming& timing = robot.timing;
  const double detour_s = std::max(first.path_s(), tier->path_s());
  const double spare_s = timing.joins_by_s(robot.turn->last.ends_s) - timing.time_at(now) -
                         first.path_s() - tier->answer_s(tier->batch) - timing.delivery_s();
  if (detour_s > kShortDetourS && spare_s < kSpareAfterDetourS) return std::nullopt;
  const ServerLink* pod = draw_pod(now, robot, pool, random, tier, &first);
  if (pod == nullptr) return std::nullopt;
  // A pod starts a batch this often, so with a longer queue the frame misses the next.
  const double apart_s = first.tier->call_s(first.tier->batch) / std::max(1, first.slots());
  return SecondPod{pod->channel.link(), from_seconds(apart_s + kDetourBorne * detour_s)};
}

void Asks::add(const RobotLink& robot, double slots, const Pool& pool) {
  if (!robot.servable() || (robot.turn && !rides_pods(robot, pool))) return;
  const auto [entry, is_new] = groups_.try_emplace(robot.prospect.tiers);
  Group& group = entry->second;
  for (const Tier& tier : pool.tiers()) {
    if (is_new && tier.pods && (tier.bit() & entry->first) != 0) group.pod_slots += tier.slots();
  }
  group.slots += slots;
  group.weight += robot.useful_weight();
  if (const ServerLink* home = robot.turn ? home_of(robot, pool) : nullptr) {
    group.housed += slots;
    group.homes[home->channel.link()] += slots;
  }
}

wire::Ask Asks::of(const ServerLink& pod) const {
  double slots = 0;
  double weight = 0;
  for (const auto& [tiers, group] : groups_) {
    double part = 0;
    if (const auto home = group.homes.find(pod.channel.link()); home != group.homes.end()) {
      part = home->second / group.housed;
    } else if (group.homes.empty() && pod.tier != nullptr && (tiers & pod.tier->bit()) != 0) {
      part = pod.slots() / std::max(1.0, group.pod_slots);
    }
    slots += part * group.slots;
    weight += part * group.weight;
  }
  wire::Ask ask;
  ask.set_slots(static_cast<float>(slots));
  ask.set_weight(static_cast<float>(weight));
  return ask;
}

}  // namespace leash::relay
