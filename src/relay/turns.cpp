#include "relay/turns.h"

#include <algorithm>
#include <limits>

#include "base/time.h"
#include "guard/limits.h"

namespace leash::relay {
namespace {

// After a failover, slots follow the robots within this time. Till then all drive a little slower,
// unless the load is hopelessly over.
constexpr Duration kOverfullPatience = 500ms;
constexpr double kHopelessLoad = 1.6;
// Frames still wait for this long after such a load, until its requests have run.
constexpr double kSwampingLoad = 1.1;
constexpr Duration kSwampingLasts = 700ms;
// From the start of a turn, the time that is not spent at speed: the first answer, and the ramp.
constexpr double kStartS = 1.5;
// A robot that has yet to move on its trip may first have to turn round.
constexpr double kTurnRoundS = 2.5;
constexpr double kUnderWayM = 0.3;
// Of top speed, with the short gaps that joined leases leave.
constexpr double kCruiseShare = 0.85;
// The least that a robot drives, at top speed, on the leases under way when its turn ends.
constexpr double kCoastS = 0.22;
// How far the robot's count may be out over one metre: on the straight, and while it turns round.
constexpr double kStraightErrorM = 0.01;
constexpr double kTurningErrorM = 0.12;
// A turn may end without its metre after this many times what that should take.
constexpr double kStuckAfter = 1.5;
// Deadlines are treated as this much later, so that one close deadline does not end many turns.
constexpr double kDeadlineGiveS = 0.3;
// Turns for each waiting robot in one longest wait. Keeping to the deadlines takes about 1.25.
constexpr double kFastestCatchUp = 1.5;
// The part of a light robot's debt that it pays off in one wait.
constexpr double kCreditGain = 0.3;
// In seconds of driving. It bounds what a robot can bring from another relay, or claim to.
constexpr double kMaxCreditS = 30;
constexpr double kAlikeDuty = 0.8;

// The part of the time for which its share can keep it driving.
double duty(const RobotLink& robot) { return robot.pace.share / robot.pace.need; }

double top_speed(const RobotLink& robot) {
  return std::max(0.05, robot.profile().max_speed_um_s() / 1e6);
}

double time_to_drive_s(const RobotLink& robot, double from_m, double metres) {
  return kStartS + (from_m < kUnderWayM ? kTurnRoundS : 0) +
         metres / (kCruiseShare * top_speed(robot));
}

// Each turn is owed a whole metre. Less might not reach the next one, wherever that lies.
double short_by_m(const RobotLink& robot) {
  const double from_m = robot.pace.began_at_m;
  return from_m + 1 + (from_m < kUnderWayM ? kTurningErrorM : kStraightErrorM) - robot.advanced_m();
}

bool is_stuck(Instant now, const RobotLink& robot) {
  return to_seconds(now - robot.pace.began) > kStuckAfter * time_to_drive_s(robot, 0, 1);
}

bool may_end_turn(Instant now, const RobotLink& robot) {
  const double coast_m = std::min(kCoastS * top_speed(robot), 0.5);
  return short_by_m(robot) <= coast_m || is_stuck(now, robot);
}

// Its last turn was cut short, or the last plans of that turn failed.
bool fell_short(const RobotLink& robot) { return robot.pace.owed_a_metre && short_by_m(robot) > 0; }

// It is still driving on the leases of its last turn, so how far that turn took it is not known.
bool is_coasting(Instant now, const RobotLink& robot) {
  const Duration coast = robot.cadence().lease_length + guard::kStopWithin;
  return now - coast < robot.pace.ended;
}

}  // namespace

void Turns::review(Instant now, std::span<RobotLink* const> robots, double capacity) {
  room_ = capacity - sort_out(now, robots);
  settle_credit();
  owe_turns(now);
  begin_turns(now, capacity);
  shed_excess(now, capacity);
}

void Turns::admit(Instant now, RobotLink& robot) {
  const Pace& pace = robot.pace;
  if (pace.in_turn || !robot.wanting(now) || pace.share < pace.need || pace.need > room_) return;
  room_ -= pace.need;
  begin(now, robot);
}

void Turns::begin(Instant now, RobotLink& robot) {
  Pace& pace = robot.pace;
  pace.in_turn = true;
  pace.began = now;
  pace.began_at_m = robot.advanced_m();
  pace.instruction = robot.last().instruction();
}

// Returns the needs of those in turn.
double Turns::sort_out(Instant now, std::span<RobotLink* const> robots) {
  takers_.clear();
  waiting_.clear();
  heaviest_ = best_duty_ = 0;
  double load = 0;
  for (RobotLink* robot : robots) {
    Pace& pace = robot->pace;
    const bool new_trip = pace.instruction != robot->last().instruction();
    if (new_trip) pace.owed_a_metre = false;
    if (!robot->wanting(now)) {
      pace.in_turn = false;
    } else if (pace.share >= pace.need) {
      if (!pace.in_turn || new_trip) begin(now, *robot);
      pace.spent_s = 0;
    } else {
      // A new instruction has stopped the robot anyway, so this is the cheapest time to change.
      // But one that is owed most of its time on the move could never make up for the wait.
      if (new_trip && pace.in_turn) {
        begin(now, *robot);
        pace.in_turn = pace.share > pace.need / 2 && owed_s(*robot) > 0;
      }
      takers_.push_back(robot);
      heaviest_ = std::max(heaviest_, robot->weight);
      best_duty_ = std::max(best_duty_, duty(*robot));
    }
    if (pace.in_turn) load += pace.need;
  }
  for (RobotLink* robot : takers_) {
    if (robot->pace.in_turn) continue;
    waiting_.emplace_back(slack_s(now, *robot), robot);
  }
  std::ranges::stable_sort(waiting_, {}, &Ranked::first);
  return load;
}

// What was spent is paid back out by shares, so credit is neither made nor lost.
void Turns::settle_credit() {
  double spent_s = 0;
  double shares = 0;
  for (const RobotLink* robot : takers_) {
    spent_s += robot->pace.spent_s;
    shares += robot->pace.share;
  }
  if (shares <= 0) return;
  for (RobotLink* robot : takers_) {
    Pace& pace = robot->pace;
    const double most = pace.need * std::max(kMaxCreditS, to_seconds(max_wait_));
    pace.credit_s += spent_s * pace.share / shares - std::exchange(pace.spent_s, 0);
    pace.credit_s = std::clamp(pace.credit_s, -most, most);
  }
}

// Turns fall due at the slowest steady rate that meets every deadline.
void Turns::owe_turns(Instant now) {
  const double elapsed_s = std::min(to_seconds(now - std::min(now, reviewed_)), 0.1);
  reviewed_ = now;
  double per_s = 0;
  double count = 0;
  for (const auto& [slack, robot] : waiting_) {
    per_s = std::max(per_s, ++count / std::max(slack + kDeadlineGiveS, 0.1));
  }
  // After an outage all are late. Short turns would then waste the time needed to catch up.
  per_s = std::min(per_s, kFastestCatchUp * (count + 1) / to_seconds(max_wait_));
  const double due = per_s * elapsed_s;
  turns_owed_ = std::clamp(turns_owed_ + due, -1.0, 1 + std::max(1.0, due));
}

void Turns::begin_turns(Instant now, double capacity) {
  auto next = waiting_.begin();
  while (next != waiting_.end() && capacity > 0) {
    RobotLink& robot = *next->second;
    const bool nobody_drives = room_ > capacity - 1e-6;
    if (nobody_drives || robot.pace.need / 2 <= room_) {
      begin(now, robot);
      room_ -= robot.pace.need;
      turns_owed_ -= 1;
      ++next;
    } else if (turns_owed_ < 1 || !end_a_turn(now, false, robot.weight)) {
      break;
    }
  }
  anyone_waits_ = next != waiting_.end();
}

void Turns::shed_excess(Instant now, double capacity) {
  // One robot may always drive, and a turn that has just begun is not at once too much.
  double need = 0;
  for (const RobotLink* robot : takers_) {
    if (robot->pace.in_turn) need = std::max(need, robot->pace.need);
  }
  const double allowed = std::max(capacity + need * 0.75, need * 1.5);
  const auto load = [&] { return capacity - room_; };
  overfull_since_ = load() > allowed ? std::min(overfull_since_, now) : kNever;
  if (load() > kSwampingLoad * allowed) swamped_until_ = now + kSwampingLasts;
  while (load() > allowed) {
    const bool must = now - overfull_since_ > kOverfullPatience || load() > kHopelessLoad * allowed;
    if (!(must || anyone_waits_) || !end_a_turn(now, must, heaviest_)) break;
  }
}

// How long the robot can still wait, and yet advance its metre within the longest wait.
double Turns::slack_s(Instant now, const RobotLink& robot) const {
  const Pace& pace = robot.pace;
  const double max_wait_s = to_seconds(max_wait_);
  const double waited_s = robot.last().waited_ms() / 1e3 + to_seconds(now - robot.heard());
  const double to_go_m = 1 - robot.last().advanced_mm() % 1000 / 1e3;
  if (is_coasting(now, robot)) return max_wait_s;
  double slack = max_wait_s - waited_s - time_to_drive_s(robot, robot.advanced_m(), to_go_m);
  // It was first in line once already, so it goes ahead of any backlog.
  if (fell_short(robot)) return -std::numeric_limits<double>::infinity();
  if (pace.share <= 0) return slack;
  // Weights win over waits. One that is owed a whole wait's worth is due, and one that is lighter
  // or dearer to drive than others is not due until it has earned its next turn.
  slack = std::min(slack, max_wait_s + (2 * pace.need - pace.credit_s) / pace.share);
  if (duty(robot) >= kAlikeDuty * best_duty_) return slack;
  const double turn_s = pace.need * time_to_drive_s(robot, 1, 0.6);
  const double debt_s = turn_s / 2 - pace.credit_s;  // It starts a fair turn half of it in credit.
  return std::max(slack, (turn_s + kCreditGain * debt_s) / pace.share - waited_s);
}

// What is left of a fair turn: by the middle of the next wait, its credit should be zero.
double Turns::owed_s(const RobotLink& robot) const {
  return robot.pace.credit_s + robot.pace.share * to_seconds(max_wait_) / 2;
}

// Ends the turn of the robot that is owed least, if there is one to
// end. One that is still owed time does not make way for a lighter one.
bool Turns::end_a_turn(Instant now, bool even_if_unfinished, double for_weight) {
  RobotLink* chosen = nullptr;
  std::pair least{true, std::numeric_limits<double>::infinity()};
  for (RobotLink* robot : takers_) {
    if (!robot->pace.in_turn) continue;
    const std::pair owed{!may_end_turn(now, *robot), owed_s(*robot)};
    if (owed >= least || (robot->weight > for_weight && owed_s(*robot) > 0)) continue;
    least = owed;
    chosen = robot;
  }
  if (chosen == nullptr || (least.first && !even_if_unfinished)) return false;
  chosen->pace.in_turn = false;
  chosen->pace.ended = now;
  chosen->pace.owed_a_metre = !is_stuck(now, *chosen);
  room_ += chosen->pace.need;
  return true;
}

}  // namespace leash::relay
