#include "robot/tally/tally.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace leash::robot {
namespace {

using log::Hindrance;

constexpr std::uint64_t kMetre = 1'000'000;
// A dispatcher may end one task just before it gives the next.
constexpr Duration kParkedAfter = 1s;
constexpr Duration kForgottenAfter = 1min;  // Of being parked.
// Under a lower speed limit the wait runs slower, since the robot is not free to go faster.
constexpr std::int32_t kSlowLimitUmS = 250'000;

double share_of(std::int32_t speed, std::int32_t top) {
  return std::min(1.0 * std::abs(speed) / std::max(top, 1), 1.0);
}

}  // namespace

void Tally::begin_instruction() {
  advanced_um = 0;
  since_metre_m_ = {};
  waited = stood_;
  timesheet.start_afresh();
  versions.begin_task();
}

void Tally::on_hindrance(Reason own, Reason relays) {
  const Reason halt = own == Hindrance::HELD ? Hindrance::NONE : own;
  const bool ordered = halt == Hindrance::LOCAL_STOP || halt == Hindrance::AWAITS_NODES ||
                       halt == Hindrance::ZERO_SPEED_LIMIT;
  if (halt == Hindrance::LOCAL_STOP && halt != halt_) versions.add(wire::VersionWork::LOCAL_STOPS);
  if (std::exchange(halt_, halt) != halt && halt != Hindrance::NONE && !ordered) {
    versions.add(wire::VersionWork::HALTS);
    driven_at_fault_um_ = driven_um;
    if (std::exchange(last_fault_, halt) == halt) recurring_halt = halt;
    if (halt == Hindrance::BASE_ASTRAY) {
      recurring_halt = halt;  // This halt ends by itself, which shows nothing.
      since_metre_m_ = {};
      unproven_um_ = 0;
    }
  }
  switch (relays) {
    case Hindrance::TOO_LATE:
    case Hindrance::OVER_LIMITS:
    case Hindrance::MODEL_FAILS:
    case Hindrance::NO_PLANS:
      last_failure = relays;
      break;
    case Hindrance::NO_TURN:
      // A relay that knows of a failure says so, and not this.
      if (last_failure != Hindrance::NO_PLANS) last_failure = Hindrance::NONE;
      break;
    default:
      break;
  }
}

void Tally::add(Instant tick_start, const guard::Report& report, bool wanting, Reason relays,
                std::int32_t overstated_um_s) {
  missed_ticks += static_cast<std::uint64_t>(report.misses());
  ticks += 1 + static_cast<std::uint64_t>(report.skipped);
  if (!report.only_held) {
    held_since.reset();
    if (wanting) ++wanting_ticks;
  } else {
    held_since = held_since.value_or(tick_start);
  }
  pass((1 + report.skipped) * kTickPeriod, report, wanting);
  const Velocity velocity = report.command ? report.command->velocity : Velocity{};
  const double speed =
      std::max(share_of(velocity.linear_um_s, std::min(top.linear_um_s, report.speed_limit_um_s)),
               share_of(velocity.angular_urad_s, top.angular_urad_s));
  if (wanting && report.command && report.command->source == guard::Source::kPlan) {
    const bool new_plan = std::exchange(last_plan, report.command->frame) != report.command->frame;
    ++fresh_ticks;
    if (new_plan) ++plans;
    unplanned = {};
    last_failure = Hindrance::NONE;
    timesheet.add_driven(new_plan, speed);
  } else if (!wanting || report.only_held) {
    timesheet.add_idle(speed);
  } else if (halt_ != Hindrance::NONE) {
    timesheet.add_halted(speed);
  } else {
    timesheet.add_unplanned(relays, speed);
  }
  if (velocity == Velocity{} || gets_nowhere) return;
  const std::int32_t doubt = std::clamp(velocity.linear_um_s, -overstated_um_s, overstated_um_s);
  advance({velocity.linear_um_s - doubt, velocity.angular_urad_s});
}

void Tally::pass(Duration time, const guard::Report& report, bool wanting) {
  parked_ = wanting ? 0s : parked_ + time;
  halted = wanting && halt_ != Hindrance::NONE ? halted + time : 0s;
  if (parked_ >= kParkedAfter) {
    unproven_um_ = 0;
    last_failure = Hindrance::NONE;
    end_wait();
  }
  if (parked_ >= kForgottenAfter) timesheet.forget();
  if (!wanting || report.only_held || halt_ != Hindrance::NONE) {
    // A hold or a halt mends no failure. With none known, the robot starts afresh.
    if (last_failure == Hindrance::NONE) unplanned = {};
    return;
  }
  unplanned += time;
  versions.add_tick(report.command && report.command->source == guard::Source::kPlan);
  const Duration wait = time * std::min(report.speed_limit_um_s, kSlowLimitUmS) / kSlowLimitUmS;
  waited += wait;
  stood_ += wait;
}

void Tally::advance(Velocity velocity) {
  stood_ = {};
  const auto um = static_cast<std::uint64_t>(std::abs(velocity.linear_um_s) / kTicksPerSecond);
  const bool proven = last_fault_ != Hindrance::BASE_ASTRAY;
  (proven ? driven_um : unproven_um_) += um;
  if (proven) versions.add(wire::VersionWork::DRIVEN_UM, um);
  // Any path shows a mend, but after a jam only distance that is made good counts as driven.
  if (driven_um >= driven_at_fault_um_ + kMetre) recurring_halt = last_fault_ = Hindrance::NONE;
  since_metre_m_ *= std::polar(1.0, -velocity.angular_urad_s / 1e6 / kTicksPerSecond);
  since_metre_m_ += velocity.linear_um_s / 1e6 / kTicksPerSecond;
  const auto made_good_um =
      static_cast<std::uint64_t>(std::llround(std::abs(since_metre_m_.real()) * 1e6));
  advanced_um = advanced_um / kMetre * kMetre + std::min(made_good_um, kMetre);
  if (made_good_um >= kMetre) end_wait();
}

void Tally::end_wait() {
  versions.add(wire::VersionWork::DRIVEN_UM, unproven_um_);
  driven_um += std::exchange(unproven_um_, 0);
  since_metre_m_ = {};
  waited = stood_ = {};
  recurring_halt = last_fault_ = Hindrance::NONE;
}

}  // namespace leash::robot
