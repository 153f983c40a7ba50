#include <fmt/core.h>

#include <cmath>
#include <optional>

#include "base/time.h"
#include "lab/audit/evidence.h"

namespace leash::audit {
namespace {

using records::Motor;

// After a start or a freeze the loop runs, but commands nothing until the base has stopped itself.
constexpr Tick kSilentTicks = kRestWithin / kTickPeriod + 1;
// From a process's start to its first command, on a machine that starts hundreds at once.
constexpr Duration kStartWithin = 10s;

void breach(const Evidence& evidence, Duration at, std::string_view what, Verdict& verdict) {
  verdict.breach(kBounded, at,
                 fmt::format("{} at {:.2f} s: {}", evidence.robot.name, to_seconds(at), what));
}

// One boot's ticks. The physics shows which gave a command. Of the others, the log tells the
// skipped from the silent, but it can explain only kSilentTicks after each freeze.
class BootTicks {
 public:
  BootTicks(const Evidence& evidence, BootId boot, Verdict& verdict)
      : evidence_(evidence), boot_(boot), logged_(evidence.log.find(boot)), verdict_(verdict) {}

  [[nodiscard]] BootId boot() const { return boot_; }

  void see(const Motor& row) {
    if (row.tick < next_) {
      return breach(evidence_, row.at,
                    fmt::format("tick {} came after tick {}", row.tick, next_ - 1), verdict_);
    }
    pass_until(row.tick);
    const Duration late = row.sent - evidence_.tick_start(boot_, row.tick);
    if (late <= kLateAfter || !frozen(row.tick)) verdict_.lateness.add(late);
    if (late > kLateAfter || row.discarded) {
      miss(row.tick, late > kLateAfter ? "ran over 20 ms late" : "came too late for the base");
      silent_until_ = row.tick + 1 + kSilentTicks;
    }
    next_ = row.tick + 1;
    last_late_ = late;
    follow_stop(row);
    // It may have reached the base only after the boot had ended.
    last_at_ = std::min(row.at, evidence_.run_time(row.sent));
  }

  // A loop that hangs gives no later row to show the gap.
  void end() {
    const Duration ended = evidence_.run.end_after(evidence_.robot.name, last_at_);
    const Duration lived = evidence_.robot.clock.read(ended) - evidence_.tick_start(boot_, 0);
    const Tick due = (lived - 2 * kLateAfter) / kTickPeriod;
    pass_until(logged_ && logged_->ended ? std::min(due, *logged_->ended) : due);
  }

 private:
  void follow_stop(const Motor& row) {
    if (row.source != records::Source::kBrake) {
      stop_after_ = row.tick;
      stop_from_ = row.velocity;
      behind_.reset();
      return;
    }
    const auto shed = [&](std::int32_t Velocity::*speed, const guard::AxisLimits& axis) {
      return from_seconds(std::abs(1.0 * (stop_from_.*speed) - row.velocity.*speed) /
                          axis.brake_per_s2);
    };
    behind_ = row.sent - evidence_.tick_start(boot_, stop_after_) -
              std::max(shed(&Velocity::linear_um_s, evidence_.limits().linear),
                       shed(&Velocity::angular_urad_s, evidence_.limits().angular));
  }

  void pass_until(Tick end) {
    for (; next_ < end; ++next_) {
      const bool log_knows = logged_ && next_ < logged_->ticks_run;
      if (logged_ && logged_->skipped.contains(next_)) {
        skipped_until_ = logged_->skipped.at(next_);
        silent_until_ = skipped_until_ + kSilentTicks;
      }
      if (!log_knows && excused(next_)) {
        skipped_until_ = std::max(skipped_until_, next_ + 1);
        silent_until_ = skipped_until_ + kSilentTicks;
      }
      if (next_ < skipped_until_ || next_ >= silent_until_) miss(next_, "was skipped");
    }
  }

  [[nodiscard]] Duration start_of(Tick tick) const {
    return evidence_.run_time(evidence_.tick_start(boot_, tick));
  }

  // A stall that makes a tick miss covers its first 20 ms. The margin is for the witness's own lag.
  [[nodiscard]] Span around(Tick tick) const {
    const Duration start = start_of(tick);
    return {start - kTickPeriod, start + 2 * kTickPeriod};
  }

  [[nodiscard]] bool frozen(Tick tick) const {
    return evidence_.run.frozen(evidence_.robot.name, around(tick));
  }

  // Each stall puts the rest of a stop behind. Once those that P4 allows for are past, any more may
  // cost a tick, since no step may come sooner and P3 lets no stop last longer.
  // The timers speak for all of a host's processors, so the robot's own commands must show it too.
  [[nodiscard]] bool overtaxes_stop(Tick tick) const {
    if (!behind_ || tick >= stop_after_ + kSilentTicks) return false;
    const std::string& name = evidence_.robot.name;
    const guard::Limits& limits = evidence_.limits();
    const int fitting = limits.base.only_times_out() || limits.stop_within_um > 0 ? 2 : 3;
    const Span own{start_of(tick), start_of(tick + 1)};
    const Duration now = evidence_.run.stalled_within(name, own);
    const Duration all = evidence_.run.stalled_within(name, {start_of(stop_after_), own.to});
    // Only a base that takes stale commands has any withheld while their tick lasts.
    if (!limits.base.only_times_out() && last_late_ + now < kTickPeriod - 1ms) return false;
    return now > 0s && std::min(all, *behind_ + now) > fitting * kOutlasted;
  }

  [[nodiscard]] bool amid_stalls(Tick tick) const {
    return evidence_.run.stalled(evidence_.robot.name, around(tick)) > kOutlasted;
  }

  // Short stalls alone are no excuse: a large host always has some, on one processor or another.
  [[nodiscard]] bool excused(Tick tick) const {
    if (overtaxes_stop(tick)) return true;
    return (frozen(tick) || evidence_.run.held_up(evidence_.robot.name, around(tick))) &&
           amid_stalls(tick);
  }

  void miss(Tick tick, std::string_view how) {
    ++verdict_.missed_ticks;
    if (excused(tick)) {
      ++(frozen(tick) ? verdict_.frozen_ticks : verdict_.held_up_ticks);
    } else {
      verdict_.doubtful_ticks += amid_stalls(tick);
      breach(evidence_, start_of(tick), fmt::format("tick {} {}", tick, how), verdict_);
    }
  }

  const Evidence& evidence_;
  BootId boot_;
  const LoggedBoot* logged_;
  Verdict& verdict_;
  Tick next_ = 0;
  Tick skipped_until_ = 0;
  Tick silent_until_ = kSilentTicks;
  Duration last_at_{};
  Duration last_late_{};
  Tick stop_after_ = 0;             // The last that was no step of a brake,
  Velocity stop_from_;              // and its command.
  std::optional<Duration> behind_;  // In a brake: the last command, against a full brake on time.
};

void check_lives(const Evidence& evidence, Verdict& verdict) {
  const std::string& name = evidence.robot.name;
  const NodeHistory& history = evidence.run.history(name);
  for (const Duration at : history.crashes) breach(evidence, at, "it crashed", verdict);
  for (const Duration start : history.starts) {
    const Span starting{start, start + kStartWithin};
    const auto& motors = evidence.records.motors;
    const bool ticked =
        std::any_of(std::ranges::lower_bound(motors, starting.from, {}, &Motor::at),
                    std::ranges::lower_bound(motors, starting.to, {}, &Motor::at),
                    [](const Motor& row) { return row.source != records::Source::kWatchdog; });
    if (ticked || evidence.run.end_after(name, start) < starting.to) continue;
    if (evidence.run.frozen(name, starting)) continue;
    breach(evidence, start, "it started, but its loop did not", verdict);
  }
}

}  // namespace

void check_ticks(const Evidence& evidence, Verdict& verdict) {
  std::optional<BootTicks> ticks;
  for (const Motor& row : evidence.records.motors) {
    // The bare timer and the scenario's pauses speak only for the time until the run's end.
    if (row.source == records::Source::kWatchdog || row.at >= evidence.run.scenario().end()) {
      continue;
    }
    if (ticks && ticks->boot() != row.boot) ticks->end();
    if (!ticks || ticks->boot() != row.boot) ticks.emplace(evidence, row.boot, verdict);
    ticks->see(row);
  }
  if (ticks) ticks->end();
  check_lives(evidence, verdict);
}

}  // namespace leash::audit
