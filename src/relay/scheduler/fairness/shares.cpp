#include "relay/scheduler/fairness/shares.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/time.h"
#include "relay/scheduler/bookings.h"

namespace leash::relay {
namespace {

// Of the longest wait. A longer turn saves few starts, and keeps others waiting. But a robot
// that drives for more of the time keeps few waiting, and need start only once in the longest wait.
constexpr double kLongestTurn = 0.47;
// By which a wait aims to be short of the limit.
constexpr double kLeadS = 0.3;
// Of the longest wait. A customer's line or cell holds so few turns that each slow one delays all
// the rest.
constexpr double kWaitForAir = 0.35;
// So does any cell, while under this share of the robots lack air. Their starts then cost little.
constexpr double kFewLackAir = 0.05;
// A robot that has yet to move on its trip may first have to turn round.
constexpr double kTurnRoundS = 2.5;
// Pinned robots have their servers to themselves if whole turns there give them less than this much
// of their share. Servers that hold only one turn are hard to share at all.
constexpr double kUnderShare = 0.9;
constexpr double kOneTurnShare = 3;
constexpr double kLeastDuty = 1e-4;
constexpr double kLongestGapS = 1e5;
// Each pass finds more robots that cannot use their whole share.
constexpr int kMostPasses = 16;

struct Group {
  std::uint64_t tiers = 0;
  bool pinned = false;
  double robots = 0;
  double need = 0;
  double weight = 0;

  void add(const RobotLink& robot) {
    tiers |= robot.prospect.tiers;
    pinned |= !robot.prospect.version.empty();
    ++robots;
    need += robot.prospect.need;
    weight += robot.useful_weight();
  }
};

// With `whole_turns`, a short tier gives only what those take of it.
double slots_for(const Group& group, const Pool& pool, double usable, bool whole_turns = true) {
  double slots = 0;
  for (const Tier& tier : pool.tiers()) {
    if ((group.tiers & tier.bit()) == 0) continue;
    slots += whole_turns && tier.is_short ? tier.needed : usable * tier.fill * tier.lent();
  }
  return slots > 0 ? slots : usable;
}

bool needs_its_tiers(const Group& group, const Pool& pool, double usable, double rate) {
  const double slots = slots_for(group, pool, usable, false);
  const double need = group.need / group.robots;
  const double turns = std::max(1.0, std::floor(slots / need + kSqueeze));
  const double enough = (turns == 1 ? kOneTurnShare : kUnderShare) * rate * group.weight;
  return turns * need < std::min(group.need, enough);
}

}  // namespace

Shares::Shares(Duration max_wait) : max_wait_s_(to_seconds(max_wait)) {}

// What a robot cannot use of its share goes to the others. Robots that can use only some tiers have
// no more than those.
void Shares::divide(std::span<RobotLink* const> able, const Pool& pool, double usable) {
  // One whose first turn is far off would only make the others' turns shorter until then.
  const auto is_near = [&](const RobotLink* robot) {
    return !is_too_slow(*robot) || robot->turn || robot->standing.proven;
  };
  const bool any_near = std::ranges::any_of(able, is_near);
  auto robots = able | std::views::filter([&](auto* robot) { return !any_near || is_near(robot); });
  rates_.clear();
  kept_ = 0;
  if (robots.empty()) return;
  Group all;
  std::map<std::uint64_t, Group> groups;
  for (const RobotLink* robot : robots) {
    all.add(*robot);
    groups[robot->prospect.peers].add(*robot);
  }
  const auto lack_air = std::ranges::count_if(robots, [](auto* one) { return one->air.duty < 1; });
  few_lack_air_ = static_cast<double>(lack_air) < kFewLackAir * all.robots;
  mean_weight_ = all.weight / all.robots;
  for (const auto& [peers, group] : groups) {
    rates_[peers] = peers == 0 ? INFINITY : slots_for(group, pool, usable) / group.weight;
  }
  double rate = 0;
  for (int pass = 0; pass < kMostPasses; ++pass) {
    double left = slots_for(all, pool, usable);
    double weight = 0;
    for (const RobotLink* robot : robots) {
      const double own = robot->useful_weight();
      const double most =
          std::min(robot->prospect.need * robot->air.duty, own * rates_[robot->prospect.peers]);
      if (own * rate < most) {
        weight += own;
      } else {
        left -= most;
      }
    }
    // Slots are left over, so they are no limit even to the robots that lack the air for them.
    if (weight == 0 &&
        std::ranges::any_of(robots, [](auto* robot) { return robot->air.duty < 1; })) {
      rate = INFINITY;
    }
    if (weight == 0 || left / weight <= rate) break;
    rate = left / weight;
  }
  for (const RobotLink* robot : able) rates_.try_emplace(robot->prospect.peers, rate);
  for (auto& [peers, most] : rates_) {
    if (groups[peers].pinned && needs_its_tiers(groups[peers], pool, usable, rate)) kept_ |= peers;
    most = std::min(most, rate);
  }
}

double Shares::duty_by_slots(const RobotLink& robot) const {
  const Prospect& prospect = robot.prospect;
  const auto rate = rates_.find(prospect.peers);
  const double share = rate != rates_.end() ? rate->second * robot.useful_weight() : 0;
  return std::min(1.0, share / prospect.need);
}

Rhythm Shares::rhythm(const RobotLink& robot) const {
  const Prospect& prospect = robot.prospect;
  const double duty =
      std::clamp(std::min(duty_by_slots(robot), robot.air.duty), kLeastDuty, 1 - kLeastDuty);
  const bool shares_air =
      robot.air.on_line || (robot.air.rationed && (few_lack_air_ || !robot.site.empty()));
  const double aim_s = max_wait_s_ * (shares_air ? kWaitForAir : 1);
  const double longest_gap_s = aim_s - prospect.call_s - prospect.metre_s - kLeadS;
  const auto earned_by = [&](double part, double heft) {
    const double longest_s = std::max(kLongestTurn * heft, part) * max_wait_s_;
    return std::clamp(longest_gap_s * part / (1 - part), 0.0, longest_s);
  };
  const double heft = std::max(1.0, robot.useful_weight() / mean_weight_);
  const double earned_s = earned_by(duty, heft);
  // Weights win over waits: a share that cannot buy a metre in time has longer gaps.
  const double turn_s = std::max(earned_s, prospect.metre_s);
  const double gap_s = std::min(kLongestGapS, turn_s * (1 - duty) / duty);
  // A first turn is brought forward only where its metre could then come in time.
  const bool hopeless = robot.would_crawl() || is_too_slow(robot);
  // A heavy robot's long turn would otherwise seldom last to its end.
  const double restart_s = earned_by(duty / heft, 1);
  return {earned_s, turn_s, gap_s, hopeless ? gap_s : std::min(gap_s, max_wait_s_), restart_s};
}

Instant due_at(const RobotLink& robot, const Rhythm& rhythm) {
  const Account& account = robot.standing.account;
  const bool first = account.last_turn_ended() == Instant::min();
  const double gap_s = first ? rhythm.first_gap_s : rhythm.gap_s;
  Instant since =
      account.waiting_since() - from_seconds(account.has_head_start() ? kTurnRoundS : 0);
  // A new trip's head start never reaches back into a turn, or short trips would bring more turns.
  if (account.waiting_since() >= account.last_turn_ended()) {
    since = std::max(since, account.last_turn_ended());
  }
  return since + from_seconds(gap_s * (1 + account.forfeit()));
}

}  // namespace leash::relay
