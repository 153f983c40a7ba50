#include "relay/scheduler/turns.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "relay/scheduler/prospects.h"

namespace leash::relay {
namespace {

// In a pool that holds fewer turns than this, one too many spoils all.
constexpr double kFewTurns = 12;
constexpr double kRoomNeeded = 0.8;  // Of what the turn needs.
constexpr double kTokenLoad = 1e-3;
constexpr int kMostCounted = 16;
constexpr double kLongestOwedS = 60;
// A relay whose line is this much less overdue than another's leaves that one the first pick.
constexpr double kYieldS = 1.5;
constexpr double kLongOverdueS = 3;

// What a start is worth, against 1 for a call at full speed.
double starting_bid(double late_s) { return 0.25 + 0.5 * std::exp(std::min(late_s / 1.5, 10.0)); }

}  // namespace

void Turns::wait(RobotLink& robot, Instant due) {
  leave(robot);
  robot.turn.place = {robot.prospect.tier, due};
  line_.emplace(robot.prospect.tier, due, robot.channel.link());
}

void Turns::leave(RobotLink& robot) {
  if (const auto place = std::exchange(robot.turn.place, std::nullopt)) {
    line_.erase({place->first, place->second, robot.channel.link()});
  }
}

void Turns::begin(Instant now, RobotLink& robot) {
  robot.in_turn = true;
  robot.turn.owed_m = robot.standing.progress.next_metre_m();
  const double time_s = std::min(kLongestOwedS, 4 + 3 * robot.prospect.metre_s);
  robot.turn.owed_until = now + from_seconds(time_s * robot.usefulness());
}

void Turns::count(Instant now, RobotLink& robot) {
  if (robot.in_turn == (robot.turn.counted > 0)) return;
  const double change = robot.in_turn ? robot.prospect.need : -robot.turn.counted;
  robot.turn.counted = std::max(change, 0.0);
  add_load(robot, change);
  if (Tier* tier = pool_.tier(robot.prospect.tier)) tier->room.promise(change);
  if (std::abs(change) * kFewTurns > timely_slots(robot, pool_)) mesh_.set_loads(now, loads_, true);
}

void Turns::recount(Instant now, double usable) {
  std::erase_if(line_,
                [&](const auto& place) { return fleet_.find(std::get<2>(place)) == nullptr; });
  loads_.clear();
  double demand = 0;
  for (RobotLink& robot : fleet_.robots()) {
    robot.turn.counted = robot.in_turn && robot.wanting(now) ? robot.prospect.need : 0;
    if (!robot.wanting(now)) {
      leave(robot);
      continue;
    }
    demand += robot.prospect.need;
    add_load(robot, robot.turn.counted);
  }
  for (RobotLink& robot : fleet_.robots()) {
    const Tier* tier = robot.attached() ? pool_.tier(robot.prospect.tier) : nullptr;
    robot.turn.ample = tier != nullptr && demand <= tier->lent() && robot.usefulness() == 1;
  }
  // So that other relays know of a pin while its robots wait.
  for (auto& [version, load] : loads_) load = std::max(load, kTokenLoad);
  for (Tier& tier : pool_.tiers()) {
    tier.has_pinned = loads_.contains(tier.version) || mesh_.load_elsewhere(now, tier.version) > 0;
  }
  mesh_.set_loads(now, loads_, false);
  most_load_ = usable < 1 ? usable * std::min<double>(demand, pool_.slots({})) : 0;
}

double Turns::admit(Instant now, Tier& tier, const std::function<void(RobotLink&)>& start) {
  std::vector<RobotLink*> next;
  const double forgiven_s = tier.backlog.forgiven_s(now, late_s(now, tier).value_or(0));
  const int most = (kMostCounted + tier.idle()) * tier.batch;
  for (auto place = line_.lower_bound({tier.id, Instant::min(), {}});
       place != line_.end() && std::ssize(next) < most; ++place) {
    const auto [tier_id, due, link] = *place;
    const double bid = starting_bid(to_seconds(now - due) - forgiven_s);
    if (tier_id != tier.id || bid < tier.price.value()) break;
    if (RobotLink* robot = fleet_.find(link)) next.push_back(robot);
  }
  double wanted = 0;
  for (RobotLink* robot : next) {
    if (wanted > 0 || !has_room(now, tier, *robot)) {
      wanted += std::min<double>(robot->prospect.need, tier.slots());
      continue;
    }
    leave(*robot);
    begin(now, *robot);
    start(*robot);
  }
  return wanted;
}

bool Turns::must_end(Instant now, const RobotLink& robot) const {
  return strain(robot) > (robot.is_owed_a_metre(now, 0) ? 1.5 : 1);
}

std::optional<double> Turns::late_s(Instant now, const Tier& tier) const {
  const auto first = line_.lower_bound({tier.id, Instant::min(), {}});
  if (first == line_.end() || std::get<0>(*first) != tier.id) return std::nullopt;
  return to_seconds(now - std::get<1>(*first));
}

bool Turns::has_room(Instant now, const Tier& tier, const RobotLink& robot) const {
  if (strain(robot) > 1) return false;
  const double need = robot.prospect.need;
  const double late = late_s(now, tier).value_or(0);
  const bool yields = late < tier.latest_elsewhere_s - kYieldS;
  if (need * kFewTurns <= timely_slots(robot, pool_)) {
    return tier.room.slots() >=
           kRoomNeeded * std::min<double>(need, tier.slots()) * (yields ? 2 : 1);
  }
  // A few slots show too little of their load, so the relays add it up.
  double slots = 0;
  double here = load_of(robot.prospect.version);
  double elsewhere = mesh_.load_elsewhere(now, robot.prospect.version);
  std::set<std::string> left_to_others;
  for (const Tier& other : pool_.tiers()) {
    if (!robot.takes(other.version)) continue;
    if (!other.has_pinned || other.version == tier.version) {
      if (other.call_s(1) < 1.2 * tier.call_s(1)) slots += other.slots();
    } else if (left_to_others.insert(other.version).second) {
      here -= load_of(other.version);
      elsewhere -= mesh_.load_elsewhere(now, other.version);
    }
  }
  const double needed = std::min(kRoomNeeded * need, 0.9 * slots);
  if (!yields && here + elsewhere + needed <= slots) return true;
  // The others plainly have more servers than these. What is lent to this relay is then its own.
  if (!yields && elsewhere > slots + needed / 2 && late > kLongOverdueS) {
    return here <= 2 * kTokenLoad || here + needed <= tier.lent();
  }
  return tier.room.lasting_slots() >= std::min(1.2 * need, 0.9 * tier.slots());
}

double Turns::load_of(const std::string& version) const {
  const auto load = loads_.find(version);
  return load != loads_.end() ? load->second : 0;
}

double Turns::strain(const RobotLink& robot) const {
  const double others = load_of({}) - robot.turn.counted;
  if (most_load_ == 0 || others <= 2 * kTokenLoad) return 0;
  return (others + robot.prospect.need) / most_load_;
}

void Turns::add_load(const RobotLink& robot, double slots) {
  loads_[{}] += slots;
  if (!robot.prospect.version.empty()) loads_[robot.prospect.version] += slots;
}

}  // namespace leash::relay
