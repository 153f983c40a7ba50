#include "relay/scheduler/line.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace leash::relay {
namespace {

// Of its usual length: what a turn is counted at, in looking ahead.
// What a turn is owed has this much to spare.
constexpr double kNearEnoughM = 0.03;
constexpr Duration kLookAhead = 20s;
constexpr double kShortTurn = 0.8;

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
                     .robot = &robot});
}

void Line::order(Instant now, std::span<RobotLink* const> driving) {
  std::ranges::stable_sort(places_, {},
                           [](const Place& place) { return std::pair(place.fresh, place.due); });
  struct Ahead {
    int turns = 0;  // That run side by side.
    double work_s = 0;
  };
  std::map<std::uint64_t, Ahead> aheads;
  for (const RobotLink* robot : driving) ++aheads[robot->prospect.peers].turns;
  pressures_.clear();
  for (const Place& place : places_) {
    // Robots that are not due for long may well have stopped wanting a turn by then.
    if (place.due > now + kLookAhead && pressures_.contains(place.robot->prospect.peers)) continue;
    const std::uint64_t peers = place.robot->prospect.peers;
    Ahead& ahead = aheads[peers];
    const double late_s = ahead.work_s / std::max(1, ahead.turns) - to_seconds(place.due - now);
    Pressure& pressure = pressures_.try_emplace(peers, Pressure{place.due, late_s}).first->second;
    pressure.first_due = std::min(pressure.first_due, place.due);
    pressure.late_s = std::max(pressure.late_s, late_s);
    if (place.fresh) ahead.work_s += std::min(place.turn_s, to_seconds(kLookAhead));
  }
}

// Robots that need other servers may be waiting for this one's all the same.
Line::Pressure Line::pressure_on(const RobotLink& robot) const {
  const auto peers = pressures_.find(robot.prospect.peers);
  if (peers != pressures_.end()) return peers->second;
  return {.first_due = places_.empty() ? kNever : places_.front().due};
}

}  // namespace leash::relay
