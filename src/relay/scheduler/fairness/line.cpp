#include "relay/scheduler/fairness/line.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace leash::relay {
namespace {

// What a turn is owed has this much to spare.
constexpr double kNearEnoughM = 0.03;
constexpr double kCreeps = 0.03;  // Of its top speed.
constexpr Duration kLookAhead = 20s;
// Of its usual length: what a turn is counted at, in looking ahead.
constexpr double kShortTurn = 0.8;
// Shares of its time by which a turn is cut while the line is late, or drawn out while it is early.
constexpr double kCutEachSecondLate = 0.3;
constexpr double kMostCut = 0.3;
constexpr double kMostDrawnOut = 0.5;

// Its turn has ended, and its last plans have not taken it to its metre.
bool fell_short(const RobotLink& robot) {
  const auto& [held, flights] = robot.outlook;
  const Account& account = robot.standing.account;
  return account.to_go_m() > kNearEnoughM && account.forfeit() <= 0 && flights.empty() &&
         robot.last().motion() == wire::WAITING &&
         (!held || held->lease.ends_s < robot.timing.time_of(robot.last().sent_us()));
}

}  // namespace

void Line::add(RobotLink& robot, const Rhythm& rhythm) {
  places_.push_back({.fresh = !fell_short(robot),
                     .due = due_at(robot, rhythm),
                     .turn_s = std::max(robot.prospect.metre_s, kShortTurn * rhythm.earned_s),
                     .cut = std::min(kMostCut, 1 - robot.prospect.metre_s / rhythm.turn_s),
                     .robot = &robot});
}

void Line::order(Instant now, std::span<RobotLink* const> driving) {
  std::ranges::stable_sort(places_, {},
                           [](const Place& place) { return std::pair(place.fresh, place.due); });
  awaited_tiers_ = 0;
  for (const Place& place : places_) {
    if (place.due < now && !place.robot->would_crawl())
      awaited_tiers_ |= place.robot->prospect.tiers;
  }
  struct Ahead {
    int turns = 0;  // That run side by side.
    int places = 0;
    double work_s = 0;
    double cuts = 0;
    Instant first_due = kNever;
    double late_s = -HUGE_VAL;  // The most that any robot will be, even if turns are short.
  };
  std::map<Rivals, Ahead> aheads;
  for (const RobotLink* robot : driving) ++aheads[rivals_of(*robot)].turns;
  for (const Place& place : places_) {
    Ahead& ahead = aheads[rivals_of(*place.robot)];
    // Robots that are not due for long may well have stopped wanting a turn by then.
    if (place.due > now + kLookAhead && ahead.places > 0) continue;
    const double late_s = ahead.work_s / std::max(1, ahead.turns) - to_seconds(place.due - now);
    ahead.late_s = std::max(ahead.late_s, late_s);
    ahead.first_due = std::min(ahead.first_due, place.due);
    ahead.cuts += place.cut;
    ++ahead.places;
    if (place.fresh) ahead.work_s += std::min(place.turn_s, to_seconds(kLookAhead));
  }
  pressures_.clear();
  for (const auto& [peers, ahead] : aheads) {
    if (ahead.places == 0) continue;
    // Where most turns are a bare metre, a deep cut would fall on the heavy robots alone.
    const double cut =
        std::clamp(kCutEachSecondLate * ahead.late_s, -kMostDrawnOut, ahead.cuts / ahead.places);
    pressures_[peers] = {ahead.first_due, 1 - cut};
  }
}

bool Line::passes_over(const RobotLink& robot) const {
  return robot.prospect.speed < kCreeps && (robot.prospect.tiers & awaited_tiers_) != 0;
}

// Robots that need other servers may be waiting for this one's all the same.
Line::Pressure Line::pressure_on(const RobotLink& robot) const {
  const auto peers = pressures_.find(rivals_of(robot));
  if (peers != pressures_.end()) return peers->second;
  return {.first_due = places_.empty() ? kNever : places_.front().due};
}

}  // namespace leash::relay
