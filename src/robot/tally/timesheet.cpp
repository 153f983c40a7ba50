#include "robot/tally/timesheet.h"

#include <algorithm>
#include <numeric>

#include "units/units.h"

namespace leash::robot {
namespace {

using wire::Spent;

// Of the speed that plans ask for. On a sound short pool, robots keep 0.6 to 0.75 in their turns.
constexpr double kLeastPace = 0.4;
// What a tick is worth at most to a robot that creeps, so that a few lucky plans do not end that.
constexpr double kMostWhileCreeping = 0.55;
constexpr int kFirstPlanTicks = 1s / kTickPeriod;
// The rest of a longer gap is an outage, which has findings of its own.
constexpr int kLongestGapTicks = 1s / kTickPeriod;
// Less than the shortest turn, and more than a few lucky plans.
constexpr int kProofTicks = 1500ms / kTickPeriod;
constexpr std::uint64_t kLongestSpellTicks = 20s / kTickPeriod;
// Starts that come closer together than this could hide any crawl.
constexpr int kSettlingTicks = 2s / kTickPeriod;
// Of the ticks with no plan. A cause that had fewer was only a blink.
constexpr double kCauseShare = 0.1;

Spent::Use use_of(log::Hindrance::Reason reason) {
  switch (reason) {
    case log::Hindrance::NO_TURN:
      return Spent::NO_TURN;
    case log::Hindrance::NO_RELAY:
      return Spent::NO_RELAY;
    case log::Hindrance::NO_SERVERS:
      return Spent::NO_SERVERS;
    case log::Hindrance::TOO_LATE:
      return Spent::TOO_LATE;
    case log::Hindrance::OVER_LIMITS:
      return Spent::OVER_LIMITS;
    case log::Hindrance::MODEL_FAILS:
      return Spent::MODEL_FAILS;
    case log::Hindrance::FRAMES_LOST:
      return Spent::FRAMES_LOST;
    default:
      return Spent::GAP;
  }
}

std::uint64_t sum_of(const auto& ticks) {
  return std::accumulate(ticks.begin(), ticks.end(), std::uint64_t{0});
}

void count_down(int& ticks) { ticks = std::max(ticks - 1, 0); }

}  // namespace

void Timesheet::start_afresh() {
  starting_ = kFirstPlanTicks;
  interrupted_ = true;
}

void Timesheet::forget() {
  creeping_.update(behind_ = 0);
  owed_ = 0;
  outage_ = Spent::DROVE;
}

void Timesheet::add_driven(bool new_plan, double speed) {
  ++spent_[Spent::DROVE];
  starting_ = gap_ = queued_ = 0;
  interrupted_ = false;
  outage_ = Spent::DROVE;
  count_down(settling_);
  count_down(owed_);
  pace_.drive(speed);
  judge(Spent::DROVE, speed);
  if (new_plan) ++spell_plans_;
}

void Timesheet::add_idle(double speed) {
  count_down(settling_);
  pace_.excuse(speed);
  start_afresh();
}

void Timesheet::add_halted(double speed) {
  ++spent_[Spent::HALTED];
  add_idle(speed);
}

void Timesheet::add_unplanned(Reason relays, double speed) {
  count_down(settling_);
  Spent::Use use = use_of(relays);
  if (use == Spent::NO_TURN) {
    ++spent_[use];
    queued_ = std::min(queued_ + 1, kFirstPlanTicks);
    if (queued_ == kFirstPlanTicks) outage_ = Spent::DROVE;
    starting_ = kFirstPlanTicks;
    hurried_ = false;
    return pace_.excuse(speed);
  }
  if (std::exchange(interrupted_, false)) {
    hurried_ = std::exchange(settling_, kSettlingTicks) > 0;
    if (hurried_ && use == Spent::GAP) gap_ = 0;
  }
  const bool starts = starting_ > 0 && use <= Spent::NO_SERVERS;
  count_down(starting_);
  if (starts && use == Spent::GAP) use = Spent::STARTING;
  ++spent_[use];
  if (use >= Spent::TOO_LATE) {
    failure_ = use;
    owed_ = kProofTicks;
  } else if (use >= Spent::NO_RELAY) {
    outage_ = use;
  }
  if (starts && !hurried_) return pace_.excuse(speed);
  pace_.miss(speed);
  if (gap_ == kLongestGapTicks) return;
  ++gap_;
  judge(use, speed);
}

void Timesheet::judge(Spent::Use use, double speed) {
  if (behind_ == 0) {
    spell_ = {};
    spell_plans_ = 0;
    spell_speed_ = 0;
  } else if (sum_of(spell_) >= kLongestSpellTicks) {
    for (std::uint64_t& ticks : spell_) ticks /= 2;
    spell_plans_ /= 2;
    spell_speed_ /= 2;
  }
  ++spell_[use];
  spell_speed_ += speed;
  const double worth = std::min(pace_.kept(), creeping_.on() ? kMostWhileCreeping : 1);
  behind_ = std::clamp(behind_ + kLeastPace - worth, 0.0, kCreepsAt);
  creeping_.update(behind_);
}

void Timesheet::fill(wire::Telemetry& telemetry) const {
  Spent& spent = *telemetry.mutable_spent();
  *spent.mutable_ticks() = {spent_.begin(), spent_.end()};
  if (gap_ == kLongestGapTicks && outage_ != Spent::DROVE) spent.set_recovers_from(outage_);
  if (owed_ > 0) spent.set_recovers_from(failure_);
  if (!creeping_.on()) return;
  const std::uint64_t drove = spell_[Spent::DROVE];
  const std::uint64_t all = sum_of(spell_);
  Spent::Creep& creep = *spent.mutable_creep();
  creep.set_percent(100 * drove / all);
  creep.set_speed_percent(static_cast<std::uint32_t>(100 * spell_speed_) / all);
  creep.set_plan_ms(drove * (kTickPeriod / 1ms) / std::max<std::uint64_t>(spell_plans_, 1));
  const auto* most = std::max_element(spell_.begin() + Spent::NO_RELAY, spell_.end());
  const bool has_cause =
      static_cast<double>(*most) > kCauseShare * static_cast<double>(all - drove);
  const bool hurried = spell_[Spent::STARTING] > spell_[Spent::GAP];
  creep.set_cause(has_cause ? static_cast<Spent::Use>(most - spell_.begin())
                  : hurried ? Spent::STARTING
                            : Spent::GAP);
}

}  // namespace leash::robot
