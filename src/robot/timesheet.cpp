#include "robot/timesheet.h"

#include <algorithm>
#include <numeric>

#include "guard/units.h"

namespace leash::robot {
namespace {

using wire::Spent;

// Of its turn. At the default limits, a robot that gets less has under half of its speed.
constexpr double kLeastShare = 0.74;
constexpr int kFirstPlanTicks = 1s / kTickPeriod;
// The rest of a longer gap is an outage, which has findings of its own.
constexpr int kLongestGapTicks = 1s / kTickPeriod;
// Less than the shortest turn, and more than a few lucky plans.
constexpr int kProofTicks = 1500ms / kTickPeriod;
constexpr std::uint64_t kLongestSpellTicks = 20s / kTickPeriod;
// A robot that stops between plans has lost all of its speed, which costs like so many ticks more.
// But on a short pool, relays let robots do that on purpose.
constexpr double kStopTicks = 2;
constexpr int kShortPoolTicks = 1min / kTickPeriod;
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

}  // namespace

void Timesheet::start_afresh() { excused_ = kFirstPlanTicks; }

void Timesheet::forget() {
  creeping_.update(behind_ = 0);
  owed_ = 0;
}

void Timesheet::add_driven(bool new_plan) {
  ++spent_[Spent::DROVE];
  excused_ = gap_ = queued_ = 0;
  owed_ = std::max(owed_ - 1, 0);
  judge(Spent::DROVE, 1);
  if (new_plan) ++spell_plans_;
}

void Timesheet::add_halted() {
  ++spent_[Spent::HALTED];
  start_afresh();
}

void Timesheet::add_unplanned(Reason relays, bool came_to_rest) {
  Spent::Use use = use_of(relays);
  if (use == Spent::NO_TURN) {
    ++spent_[use];
    queued_ = std::min(queued_ + 1, kFirstPlanTicks);
    if (queued_ == kFirstPlanTicks) shares_pool_for_ = kShortPoolTicks;
    return start_afresh();
  }
  const bool excused = excused_ > 0 && use <= Spent::NO_SERVERS;
  excused_ = std::max(excused_ - 1, 0);
  if (excused && use == Spent::GAP) use = Spent::STARTING;
  ++spent_[use];
  if (use >= Spent::TOO_LATE) {
    failure_ = use;
    owed_ = kProofTicks;
  }
  if (excused || gap_ == kLongestGapTicks) return;
  ++gap_;
  judge(use, came_to_rest && shares_pool_for_ == 0 ? -kStopTicks : 0);
}

void Timesheet::judge(Spent::Use use, double worth) {
  shares_pool_for_ = std::max(shares_pool_for_ - 1, 0);
  if (behind_ == 0) {
    spell_ = {};
    spell_plans_ = 0;
  } else if (sum_of(spell_) >= kLongestSpellTicks) {
    for (std::uint64_t& ticks : spell_) ticks /= 2;
    spell_plans_ /= 2;
  }
  ++spell_[use];
  behind_ = std::clamp(behind_ + kLeastShare - worth, 0.0, kCreepsAt);
  creeping_.update(behind_);
}

void Timesheet::fill(wire::Telemetry& telemetry) const {
  Spent& spent = *telemetry.mutable_spent();
  spent.mutable_ticks()->Assign(spent_.begin(), spent_.end());
  if (owed_ > 0) spent.set_recovers_from(failure_);
  if (!creeping_.on()) return;
  const std::uint64_t drove = spell_[Spent::DROVE];
  const std::uint64_t all = sum_of(spell_);
  Spent::Creep& creep = *spent.mutable_creep();
  creep.set_percent(100 * drove / all);
  creep.set_plan_ms(drove * (kTickPeriod / 1ms) / std::max<std::uint64_t>(spell_plans_, 1));
  const auto* most = std::max_element(spell_.begin() + Spent::NO_RELAY, spell_.end());
  const bool has_cause =
      static_cast<double>(*most) > kCauseShare * static_cast<double>(all - drove);
  creep.set_cause(has_cause ? static_cast<Spent::Use>(most - spell_.begin()) : Spent::GAP);
}

}  // namespace leash::robot
