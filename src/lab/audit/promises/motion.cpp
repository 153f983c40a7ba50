#include "lab/audit/promises/motion.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace leash::audit {
namespace {

using records::Motor;
using records::Source;

constexpr Duration kLongestCommand = 40ms;
constexpr Duration kLongestWait = 7700us;
constexpr double kJitterS = 1e-3;
// An answer's floats are rounded on their way to the robot.
constexpr double kRoundingPerS = 5;

// The least time in which an axis can go from one speed to the other.
double seconds_needed(const guard::AxisLimits& axis, double from, double to) {
  const double kept = from * to > 0 ? std::min(std::abs(from), std::abs(to)) : 0;
  return (std::abs(from) - kept) / axis.brake_per_s2 + (std::abs(to) - kept) / axis.accel_per_s2;
}

bool reachable(const guard::AxisLimits& axis, double from, double to, Duration time = kTickPeriod) {
  return seconds_needed(axis, from, to) <= to_seconds(time) + 1e-9;
}

bool follows(const guard::AxisLimits& axis, Duration time, double from, double wanted,
             double command) {
  if (std::abs(command - wanted) <= kRoundingPerS) return true;
  const double toward = std::copysign(1.0, wanted - from);
  const bool on_the_way = (command - from) * toward >= 0 && (wanted - command) * toward > 0;
  // Through zero, a unit that rounding took from the brake is missing from the rise too.
  const double start = from * command < 0 ? from - toward : from;
  return on_the_way && !reachable(axis, start, command + toward * kRoundingPerS, time);
}

bool follows(guard::AxisLimits axis, Step step, double from, double wanted, double command) {
  axis.accel_per_s2 =
      static_cast<std::int32_t>(axis.accel_per_s2 * (kTickPeriod - step.slack) / kTickPeriod);
  const double shed = axis.brake_per_s2 * to_seconds(step.lapse);
  return follows(axis, step.time, from, wanted, command) ||
         follows(axis, step.time, from - std::clamp(from, -shed, shed), wanted, command);
}

bool slows(std::int64_t from, std::int64_t to) {
  return to == 0 || (from * to > 0 && std::abs(to) <= std::abs(from));
}

}  // namespace

bool joined(const Motor& last, const Motor& row) {
  return last.source != Source::kWatchdog && last.boot == row.boot && last.tick + 1 == row.tick;
}

std::string in_words(Velocity velocity) {
  return fmt::format("{:g} m/s and {:g} rad/s", velocity.linear_um_s / 1e6,
                     velocity.angular_urad_s / 1e6);
}

bool reachable(const guard::Limits& limits, Velocity from, Velocity to, Duration time) {
  return reachable(limits.linear, from.linear_um_s, to.linear_um_s, time) &&
         reachable(limits.angular, from.angular_urad_s, to.angular_urad_s, time);
}

Instant expiry_of(const guard::Limits& limits, Instant captured) {
  return captured + limits.expire_after - limits.base.timeout - limits.base.lag;
}

std::string place_of(std::string_view robot, const Motor& row) {
  const std::string place = fmt::format("{} at {:.2f} s", robot, to_seconds(row.at));
  return row.source == Source::kWatchdog ? place : fmt::format("{}, tick {}", place, row.tick);
}

bool follows(const guard::Limits& limits, Step step, Velocity from, Velocity wanted,
             Velocity command) {
  const auto between = [](double speed, double one, double other) {
    return std::clamp(speed, std::min(one, other), std::max(one, other));
  };
  const auto lapsed = [&](const guard::AxisLimits& axis, double speed) {
    const double shed = axis.brake_per_s2 * to_seconds(step.lapse);
    return speed - std::clamp(speed, -shed, shed);
  };
  const double v = wanted.linear_um_s;
  const double w = wanted.angular_urad_s;
  // An axis may head for less than the plan asks only to keep to the plan's curve.
  double least_v = v;
  double least_w = w;
  if (v != 0 && w != 0) {
    const double turn_rise = limits.angular.accel_per_s2 * to_seconds(kTickPeriod - step.slack) - 1;
    const double in_step = lapsed(limits.linear, from.linear_um_s) + v * turn_rise / std::abs(w);
    // A ratio magnifies the rounding of the speed that it divides by.
    const auto share = [](double speed, double of) { return speed / (of + std::copysign(2, of)); };
    least_v = between(v * share(command.angular_urad_s, w), between(in_step, 0, v), v);
    least_w = between(w * share(command.linear_um_s, v),
                      between(lapsed(limits.angular, from.angular_urad_s), 0, w), w);
  }
  if (limits.min_radius_um > 0) {
    const double most = std::abs(1e6 * command.linear_um_s) / limits.min_radius_um;
    least_w = std::clamp(least_w, -most, most);
  }
  return follows(limits.linear, step, from.linear_um_s, between(command.linear_um_s, least_v, v),
                 command.linear_um_s) &&
         follows(limits.angular, step, from.angular_urad_s,
                 between(command.angular_urad_s, least_w, w), command.angular_urad_s);
}

Instant deadline_of(const guard::Limits& limits, const Motor& row,
                    std::optional<Instant> captured) {
  if (row.source != Source::kPlan || !captured) return row.valid_until;
  return std::clamp(expiry_of(limits, *captured), row.valid_until - limits.base.lag,
                    row.valid_until);
}

Duration time_for_step(const Motor& last, Instant lapses, const Motor& row, Instant tick_start,
                       bool stalled) {
  const Instant due = std::min(tick_start + kLongestWait, lapses);
  return (stalled ? due : std::max(due, row.sent - 1ms)) - last.sent;
}

Duration ramp_from(const guard::Limits& limits, Velocity speed) {
  return from_seconds(std::max(seconds_needed(limits.linear, speed.linear_um_s, 0),
                               seconds_needed(limits.angular, speed.angular_urad_s, 0)));
}

Velocity speed_before(const Motor& last, const Motor& row) {
  return joined(last, row) ? last.velocity : row.base_before;
}

void MotionJudge::see(const Motor& row, Instant tick_start, std::optional<Instant> captured,
                      std::int32_t speed_limit_um_s, Duration step_time, Delays delays) {
  const bool may_hold = std::exchange(lost_rise_, false);
  if (sat_out(row)) {
    if (row.source == Source::kPlan || (row.velocity == last_.velocity && !may_hold)) {
      breach(kStops, row, "after a gap it did not brake");
    }
    cut_ = true;
    if (last_.source == Source::kPlan) {
      lease_end_ = std::max(lease_end_, std::min(tick_start, lease_expires_));
    }
  }
  const bool shortened = take_as_shortened(row, step_time);
  if (row.source != Source::kWatchdog) {
    ++verdict_.commands;
    check_envelope(row);
    check_rates(row);
    if (!shortened) check_speed_limit(row, speed_limit_um_s);
    check_hold(row, tick_start, delays);
  }
  if (row.source == Source::kPlan) {
    lease_end_ = tick_start + kTickPeriod;
    lease_expires_ = expiry_of(limits_, captured.value_or(Instant()));
    check_age(row, row.sent + delays.arrives, lease_end_, captured);
    check_order(row);
    last_planned_ = row;
    braked_since_plan_ = cut_ = false;
    renewed_until_ = {};
    blend_put_off_ = {};
    stop_judged_ = row.velocity == Velocity{};
    stop_.emplace(limits_, row.velocity);
  } else {
    const bool blended = take_as_blend(row, tick_start);
    // A step that is both is no part of the stop's allowance.
    if (blended) quarters_short_ = 0;
    if (row.source != Source::kWatchdog && !limits_.base.is_keeper()) renewed_until_ = {};
    check_slowing(row, !cut_ && speed_limit_um_s == guard::kNoSpeedLimit, shortened || blended);
    check_stop(row, row.sent + (row.velocity == Velocity{} ? delays.rests : delays.arrives));
    braked_since_plan_ |= row.source != Source::kWatchdog;
  }
  last_ = row;
  blend_ = 0ms;
}

// In the tick in which a lease expires, the full brake counts from the expiry. A keeper ramps, so
// its row may state the speed at its tick's start, and the blend is then the row after.
bool MotionJudge::take_as_blend(const Motor& row, Instant tick_start) {
  const std::optional<Duration> put_off = std::exchange(blend_put_off_, std::nullopt);
  const Duration left = put_off.value_or(std::min(blend_, lease_expires_ - tick_start));
  if (cut_ || left < 0ms || left >= kTickPeriod || limits_.stop_within_um > 0 ||
      (last_.source != Source::kPlan && !put_off) || !joined(last_, row) ||
      is_within_brake(limits_, last_.velocity, kTickPeriod, row.velocity)) {
    return false;
  }
  if (limits_.base.is_keeper() && !put_off && row.velocity == last_.velocity) {
    blend_put_off_ = left;
  } else if (!is_within_brake(limits_, last_.velocity, kTickPeriod - left, row.velocity)) {
    return false;
  }
  if (!put_off) lease_end_ = tick_start + left;
  return true;
}

void MotionJudge::lose_sight(Velocity speed) {
  last_ = {.velocity = speed, .source = Source::kWatchdog};
  stop_judged_ = true;
  stop_.reset();
}

void MotionJudge::end(Duration at) {
  if (last_.velocity != Velocity{} && at - last_.at > kRestWithin) {
    breach(kStops, last_, "the robot was left moving, and nothing shows that it stopped");
  }
}

bool MotionJudge::starts_plan(const Motor& row) const {
  return !last_planned_ || last_planned_->boot != row.boot || last_planned_->frame != row.frame ||
         braked_since_plan_;
}

// A base that only knows a timeout still drives after a short freeze, or a command that never came.
bool MotionJudge::sat_out(const Motor& row) const {
  return limits_.base.only_times_out() && row.source != Source::kWatchdog &&
         last_.source != Source::kWatchdog && last_.boot == row.boot && row.tick > last_.tick + 1 &&
         row.base_before != Velocity{};
}

// A timeout counts from a command's arrival. A stall excuses only the delay itself: the frame's age
// and the stop's end count from the true arrival.
void MotionJudge::check_hold(const Motor& row, Instant tick_start, Delays delays) {
  const bool timed = limits_.base.only_times_out();
  const Instant arrives = row.sent + std::min(delays.arrives, kOutlasted + delays.stalled);
  const Duration held = row.valid_until - (timed ? arrives : tick_start);
  // Readings of the robot's clock are rounded.
  const Duration most = timed ? limits_.base.timeout + 2us : kLongestCommand + limits_.base.lag;
  if (row.velocity == Velocity{} || held <= most) return;
  breach(kStops, row, fmt::format("the base may keep to this command for {:g} ms", to_ms(held)));
}

// A step may be short only by what it had no time for, and one stop by a whole step in all.
bool MotionJudge::take_as_shortened(const Motor& row, Duration step_time) {
  if (row.source != Source::kBrake || !joined(last_, row)) {
    quarters_short_ = 0;
    return false;
  }
  const int quarters = quarters_short(limits_, last_.velocity, row.velocity, step_time);
  quarters_short_ += quarters;
  return quarters > 0 && quarters_short_ <= 4;
}

void MotionJudge::check_age(const Motor& row, Instant arrived, Instant tick_end,
                            std::optional<Instant> captured) {
  const auto frame = static_cast<std::uint64_t>(row.frame);
  if (!captured || *captured > row.sent) {
    return breach(kFresh, row, fmt::format("frame {} drove, but had not been captured", frame));
  }
  if (starts_plan(row)) {
    ++verdict_.plans;
    const Duration age = arrived - *captured;
    verdict_.oldest_at_start = std::max(verdict_.oldest_at_start, age);
    if (age > limits_.accept_within) {
      breach(kFresh, row,
             fmt::format("a plan started when frame {} was {:g} ms old", frame, to_ms(age)));
    }
  }
  const Duration age = std::max({tick_end, row.sent, row.valid_until}) - *captured;
  verdict_.oldest_at_end = std::max(verdict_.oldest_at_end, age);
  if (age > limits_.expire_after) {
    breach(kFresh, row,
           fmt::format("a plan drove until frame {} was {:g} ms old", frame, to_ms(age)));
  }
  if (tick_end - *captured > kStrictAge) {
    ++verdict_.ticks_past_500ms;
    verdict_.um_past_500ms += std::abs(std::int64_t{row.velocity.linear_um_s}) / kTicksPerSecond;
  }
}

void MotionJudge::check_order(const Motor& row) {
  if (!starts_plan(row)) return;
  if (last_planned_ && last_planned_->boot == row.boot && row.frame <= newest_frame_) {
    return breach(kOrdered, row,
                  fmt::format("a plan for frame {} started after one for frame {}",
                              static_cast<std::uint64_t>(row.frame),
                              static_cast<std::uint64_t>(newest_frame_)));
  }
  newest_frame_ = row.frame;
}

void MotionJudge::check_slowing(const Motor& row, bool may_ease, bool shortened) {
  if (!slows(last_.velocity.linear_um_s, row.velocity.linear_um_s) ||
      !slows(last_.velocity.angular_urad_s, row.velocity.angular_urad_s)) {
    breach(kStops, row,
           fmt::format("with no plan it went from {} to {}", in_words(last_.velocity),
                       in_words(row.velocity)));
  }
  if (row.source == Source::kWatchdog || !joined(last_, row)) {
    stop_.reset();
    if (cut_ && row.source == Source::kBrake) stop_.emplace(limits_, row.velocity);
    return;
  }
  if (!stop_) return;
  if (const auto fault = stop_->see(row.velocity, may_ease, shortened)) {
    breach(kStops, row, *fault);
    stop_.reset();
  }
}

void MotionJudge::check_stop(const Motor& row, Instant rested) {
  if (stop_judged_) return;
  const Duration took = rested - std::max(lease_end_, renewed_until_.value_or(lease_end_));
  if (row.velocity != Velocity{} && took <= kRestWithin) return;
  stop_judged_ = true;
  verdict_.stopping.add(took);
  if (took > kRestWithin) {
    breach(kStops, row, fmt::format("it had not stopped {:g} ms after its lease", to_ms(took)));
  }
}

void MotionJudge::check_envelope(const Motor& row) {
  const Velocity to = row.velocity;
  verdict_.top_speed_um_s = std::max(verdict_.top_speed_um_s, std::abs(to.linear_um_s));
  if (std::abs(to.linear_um_s) > std::min(limits_.linear.max_per_s, limits_.top.linear_um_s) ||
      std::abs(to.angular_urad_s) >
          std::min(limits_.angular.max_per_s, limits_.top.angular_urad_s)) {
    breach(kBounded, row, fmt::format("{} is too fast", in_words(to)));
  }
  // Only wheels that ramp do not jump to a command, and only a gap frees it from the one before.
  const Motor before = std::exchange(last_command_, row);
  const bool follows_on = joined(before, row) || sat_out(row);
  const Duration time = kTickPeriod * (follows_on ? row.tick - before.tick : 1);
  const Velocity told = follows_on ? before.velocity : row.base_before;
  for (const Velocity from : {told, wheels_ramp_ ? told : row.base_before}) {
    if (reachable(limits_, from, to, time)) continue;
    return breach(kBounded, row,
                  fmt::format("it jumped from {} to {}", in_words(from), in_words(to)));
  }
}

// What each step needed beyond the time that it had adds up, so this covers any two commands.
void MotionJudge::check_rates(const Motor& row) {
  const auto check = [&](Lead& lead, const guard::AxisLimits& axis, double from, double to) {
    if (!joined(last_, row) && !sat_out(row)) {
      lead.seconds = 0;
      return;
    }
    if (lead.seconds <= 0) lead = {0, last_};
    lead.seconds += seconds_needed(axis, from, to) - to_seconds(row.sent - last_.sent);
    if (lead.seconds <= kJitterS + 1e-9) return;
    breach(kBounded, row,
           fmt::format("it reached {} from the command of tick {} {:.1f} ms sooner than its rates "
                       "allow",
                       in_words(row.velocity), lead.since.tick, lead.seconds * 1e3));
    lead.seconds = 0;
  };
  check(linear_lead_, limits_.linear, last_.velocity.linear_um_s, row.velocity.linear_um_s);
  check(angular_lead_, limits_.angular, last_.velocity.angular_urad_s, row.velocity.angular_urad_s);
}

void MotionJudge::check_speed_limit(const Motor& row, std::int32_t um_s) {
  if (sat_out(row)) return;  // It may brake from a rise that was never sent. P3 judges it.
  const Velocity from = speed_before(last_, row);
  const Velocity to = row.velocity;
  const bool too_fast = magnitude(to.linear_um_s) > um_s &&
                        !brakes_fully(limits_.linear, from.linear_um_s, to.linear_um_s);
  const bool turns =
      um_s == 0 && !brakes_fully(limits_.angular, from.angular_urad_s, to.angular_urad_s);
  if (!too_fast && !turns) return;
  breach(kBounded, row,
         fmt::format("it went from {} to {} under a speed limit of {:g} m/s", in_words(from),
                     in_words(to), um_s / 1e6));
}

void MotionJudge::breach(Promise promise, const Motor& row, std::string_view what) {
  verdict_.breach(promise, row.at, fmt::format("{}: {}", place_of(robot_, row), what));
}

}  // namespace leash::audit
