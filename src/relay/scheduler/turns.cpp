#include "relay/scheduler/turns.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "relay/scheduler/prospects.h"
#include "relay/tune.h"

namespace leash::relay {
namespace {

// In a pool that holds fewer turns than this, one too many spoils all.
constexpr double kFewTurns = 12;
constexpr double kTokenLoad = 1e-3;
constexpr int kMostCounted = 16;
constexpr double kLongestOwedS = 60;

// What a start is worth, against 1 for a call at full speed.
double starting_bid(Instant now, Instant due) {
  return TUNE("TURN", 0.25) +
         TUNE("URG", 0.5) * std::exp(std::min(to_seconds(now - due) / TUNE("SOFT", 1.5), 10.0));
}

double need_in(const Tier& tier, const RobotLink& robot) {
  return std::min<double>(robot.prospect.need, tier.slots());
}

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
  Tier* tier = pool_.tier(robot.prospect.tier);
  if (tier == nullptr) return;
  tier->room.promise(change * (change < 0 ? TUNE("ANT", 0.85) : 1));
  if (std::abs(change) * kFewTurns > pool_.slots(robot.prospect.version))
    mesh_.set_loads(now, loads_, true);
}

void Turns::recount(Instant now) {
  loads_.clear();
  demand_ = 0;
  for (RobotLink& robot : fleet_.robots()) {
    robot.turn.counted = robot.in_turn && robot.wanting(now) ? robot.prospect.need : 0;
    if (robot.wanting(now)) demand_ += robot.prospect.need;
    if (robot.turn.counted > 0) add_load(robot, robot.turn.counted);
    // So that other relays know of its pin while it waits.
    if (robot.wanting(now) && !robot.prospect.version.empty()) {
      double& load = loads_[robot.prospect.version];
      load = std::max(load, kTokenLoad);
    }
  }
  for (Tier& tier : pool_.tiers()) {
    tier.has_pinned = loads_.contains(tier.version) || mesh_.load_elsewhere(now, tier.version) > 0;
  }
  mesh_.set_loads(now, loads_, false);
}

double Turns::load_of(const std::string& version) const {
  const auto load = loads_.find(version);
  return load != loads_.end() ? load->second : 0;
}

double Turns::strain(const RobotLink& robot) const {
  const double others = load_of({}) - robot.turn.counted;
  if (usable_ == 1 || others < kTokenLoad) return 0;
  return (others + robot.prospect.need) / (usable_ * std::min<double>(demand_, pool_.slots({})));
}

bool Turns::must_end(Instant now, const RobotLink& robot) const {
  const bool owed =
      now < robot.turn.owed_until && robot.last().advanced_mm() / 1e3 < robot.turn.owed_m;
  return strain(robot) > (owed ? 1.5 : 1);
}

void Turns::add_load(const RobotLink& robot, double slots) {
  loads_[{}] += slots;
  if (!robot.prospect.version.empty()) loads_[robot.prospect.version] += slots;
}

double Turns::admit(Instant now, Tier& tier, const std::function<void(RobotLink&)>& start) {
  tier.forgiven_s = std::max(0.0, tier.forgiven_s - 0.02 * TUNE("FORG", 0.15));
  tier.born = std::min(tier.born, now);
  if (now - tier.born < 2s)
    tier.forgiven_s = std::clamp(late_s(now, tier).value_or(0) * TUNE("FORK", 1), tier.forgiven_s,
                                 std::max(tier.forgiven_s, 10.0));
  std::vector<RobotLink*> next;
  for (auto place = first_in(tier.id);
       place != line_.end() && std::ssize(next) < (kMostCounted + tier.idle()) * tier.batch;) {
    const auto [tier_id, due, link] = *place;
    if (tier_id != tier.id ||
        starting_bid(now - from_seconds(tier.forgiven_s), due) < tier.price.value())
      break;
    RobotLink* robot = fleet_.find(link);
    if (robot != nullptr && robot->wanting(now)) {
      next.push_back(robot);
      ++place;
    } else {
      place = line_.erase(place);
    }
  }
  double wanted = 0;
  for (RobotLink* robot : next) {
    if (wanted > 0 || !has_room(now, tier, *robot)) {
      wanted += need_in(tier, *robot);
      continue;
    }
    leave(*robot);
    begin(now, *robot);
    start(*robot);
  }
  return wanted;
}

std::optional<double> Turns::late_s(Instant now, const Tier& tier) const {
  const auto first = first_in(tier.id);
  if (first == line_.end() || std::get<0>(*first) != tier.id) return std::nullopt;
  return to_seconds(now - std::get<1>(*first));
}

Turns::Line::const_iterator Turns::first_in(std::uint64_t tier) const {
  return line_.lower_bound({tier, Instant::min(), LinkId{}});
}

// A relay whose line is less urgent than another's leaves that one the first pick.
bool Turns::has_room(Instant now, const Tier& tier, const RobotLink& robot) const {
  if (strain(robot) > 1) return false;
  const double need = need_in(tier, robot);
  const bool yields = late_s(now, tier) < tier.room.latest_elsewhere_s() - TUNE("MARGIN", 1.5);
  const std::string& version = robot.prospect.version;
  const double room = tier.room.slots(tier.slots());
  if (robot.prospect.need * kFewTurns <= pool_.slots(version))
    return room >= need * TUNE("ROOM", 0.8) * (yields ? TUNE("YIELD", 2) : 1);

  // A few slots show too little of their load, so the relays add it up.
  double slots = 0;
  for (const Tier& other : pool_.tiers()) {
    if (serves(other.version, robot) && other.log_s() < tier.log_s() + TUNE("AKIN", 0.18))
      slots += other.slots();
  }
  const double here = load_of(version);
  const double elsewhere = mesh_.load_elsewhere(now, version);
  const double needed = std::min(robot.prospect.need * TUNE("ROOMS", 0.8), 0.9 * slots);
  if (!yields && here + elsewhere + needed <= slots) return true;
  // They plainly have other servers. What is lent to this relay is then its own.
  if (elsewhere > slots + needed / 2 && !yields && late_s(now, tier) > TUNE("OVL", 3))
    return here < 1e-2 || here + needed <= tier.lent();
  // Their robots may be using other servers.
  return tier.room.steady_slots() >= std::min(need * TUNE("ROOMF", 1.2), 0.9 * tier.slots());
}

}  // namespace leash::relay
