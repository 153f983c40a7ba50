#include "relay/robots/account.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace leash::relay {
namespace {

// The robot's count is off by a little, and by most while it first turns round.
constexpr double kMetre = 1.03;
constexpr double kTurningM = 0.1;
// After only a few long plans, it may still not face its goal.
constexpr double kMostTurningM = 0.35;
constexpr double kUnderWayM = 0.35;
// In turns. Turning round or a bad spell costs a few, and must not put the next turn off.
constexpr double kMostDebt = 5;
constexpr double kMostCredit = 1;
constexpr double kMostSkipped = 0.5;
constexpr double kMostForfeit = 4;
// Debts fade. Otherwise a small error in what turns are thought to cost would add up.
constexpr double kDebtLastsS = 300;
constexpr Duration kCoastsFor = 1s;  // After its turn.
constexpr Duration kUsageLasts = 30s;

}  // namespace

void Account::on_heartbeat(Instant now, const wire::Heartbeat& beat) {
  const double before_m = std::exchange(advanced_m_, beat.advanced_mm() / 1e3);
  const Instant heard = std::exchange(heard_, now);
  const bool same_boot = std::exchange(boot_, beat.boot()) == beat.boot();
  if (!same_boot) restarted_ = instruction_ != 0;
  restarted_ &= beat.instruction() <= 1 && advanced_m_ < 1;
  const std::uint32_t before = std::exchange(instruction_, beat.instruction());
  if (same_boot && before != 0 && instruction_ != 0 && before != instruction_ &&
      waiting_since_ != kNever) {
    // It goes on wanting plans, so it keeps its place and the rest of its metre, and gains nothing.
    owed_m_ = std::max(0.0, owed_m_ - before_m);
    was_under_way_ |= before_m > kUnderWayM;
  } else if (before != instruction_ || !same_boot || waiting_since_ == kNever) {
    // To park keeps its place, as a hold does. Or one that often parks would never be due.
    const Duration kept = std::exchange(parked_after_, {});
    if (same_boot && instruction_ == 0 && owed_m_ <= before_m) {
      parked_after_ = now - std::min(now, waiting_since_);
      began_trip_ &= parked_after_ < kCoastsFor;
    }
    // A restart may come before its last plans have driven the metre that they were counted for.
    owed_m_ = restarted_ ? std::max(0.0, owed_m_ - before_m) : 0;
    was_under_way_ = false;
    // Otherwise a robot that restarts often would never be due for a turn.
    if (restarted_) return;
    waiting_since_ = std::max(
        ended_, now - std::max<Duration>(kept, std::chrono::milliseconds(beat.waited_ms())));
  } else if (beat.has_held_ms()) {
    waiting_since_ = std::min(now, std::min(now, waiting_since_) + (now - heard));
  } else if (advanced_m_ > before_m && to_go_m() <= 0) {
    waiting_since_ = now;
    owed_m_ = 0;  // Even if its count falls again.
  }
}

void Account::take_over(Instant now, const wire::Ticket& ticket) {
  owed_m_ = std::min(ticket.owed_mm() / 1e3, advanced_m_ + 2 * kMetre);
  const double debt = std::clamp(ticket.debt_milliturns() / 1e3, -kMostCredit, kMostDebt);
  debt_ = debt_ > 0 ? std::max(debt_, debt) : debt;
  // A turn that a restart cut short has left it its place.
  const Instant earliest = restarted_ ? std::min(ended_, waiting_since_) : ended_;
  waiting_since_ = std::max(earliest, now - std::chrono::milliseconds(ticket.waiting_ms()));
}

void Account::describe(Instant now, wire::Ticket& ticket) const {
  ticket.set_owed_mm(static_cast<std::uint32_t>(std::min(owed_m_ * 1e3, 4e9)));
  ticket.set_debt_milliturns(static_cast<std::int32_t>(debt_ * 1e3));
  ticket.set_waiting_ms(std::min<Duration>(now - std::min(now, waiting_since_), 24h) / 1ms);
}

void Account::charge(Duration elapsed, const Usage& calls) {
  const double part = to_seconds(elapsed) / to_seconds(kUsageLasts);
  for (const auto kind : {&Usage::slots, &Usage::overdue, &Usage::again}) {
    const double mean = std::lerp(usage_.*kind, calls.*kind, part);
    usage_.*kind = mean < 1e-6 ? 0 : mean;  // Denormal numbers are slow.
  }
}

void Account::on_hang_ended(Instant now) {
  if (std::exchange(last_hang_, now) < now - kUsageLasts) first_hang_ = now;
}

bool Account::hangs_again(Instant sent) const {
  return sent > first_hang_ && sent - kUsageLasts < last_hang_;
}

void Account::owe_a_metre(double plan_m, double part) {
  const double turning_m = std::clamp(plan_m / 2, kTurningM, kMostTurningM);
  began_trip_ = !under_way();
  // A task that came while it waited may have to turn it round too.
  owed_m_ = std::max(advanced_m_ > kUnderWayM ? 0 : part * turning_m, advanced_m_) + part * kMetre;
}

void Account::settle(Instant now, double over, double most_credit) {
  const Duration since = now - std::max(std::exchange(ended_, now), now - 1h);
  const double debt = debt_ * std::exp(-to_seconds(since) / kDebtLastsS) + over;
  debt_ = std::clamp(debt, -most_credit, kMostDebt);
  forfeit_ = std::clamp(debt - debt_, -kMostSkipped, kMostForfeit);
  if (forfeit_ > 0) waiting_since_ = now;
}

bool Account::under_way() const { return was_under_way_ || advanced_m_ > kUnderWayM; }

}  // namespace leash::relay
