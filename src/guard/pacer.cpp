#include "guard/pacer.h"

#include <algorithm>
#include <utility>

#include "guard/limiter.h"

namespace leash::guard {
namespace {

// After a freeze in an eased or shortened stop, the base's own ramp would use up the very last of
// kStopWithin.
constexpr Duration kEasedMargin = 1ms;

// The base may still hold the command before, so a step must at least undo what this one added.
// Only the loss that ends a lease is allowed any, or one loss after another would draw the stop
// out.
int quarters_if_lost(const Limits& limits, const Schedule& running, const Command& lost) {
  if (lost.source != Source::kPlan) return 0;
  int quarters = kQuarters - 1;
  const Velocity held = lost.tick == running.first_tick ? running.from : running.at(lost.tick - 1);
  while (quarters != 0 && !is_no_faster(brake(limits, lost.velocity, 1, quarters), held))
    --quarters;
  return quarters;
}

// A first command that comes later is too old, or may lapse before the base has read it.
Instant starts_by(const Limits& limits, const Schedule& schedule) {
  const Instant too_old = schedule.captured + limits.accept_within;
  if (!limits.base.reads_stamps()) return too_old;
  return std::min(too_old, schedule.expires - limits.base.lag);
}

// P1 lets no base take the command after this.
Instant stale_after(const Limits& limits, const Schedule& running, const Command& command,
                    bool starts) {
  return std::min(command.valid_until, starts ? starts_by(limits, running) : kNever);
}

}  // namespace

Report Pacer::begin_tick(Instant now, Timing timing) {
  const Tick before = std::exchange(tick_, grid_.tick_at(now));
  timing_ = timing;
  return {.tick = tick_,
          .skipped = tick_ - before - 1,
          .sent_late = std::exchange(sent_late_, false),
          .slack = beat_.slack()};
}

bool Pacer::follow_base(Instant now, bool at_rest, Report& report) {
  const bool was_reset = lost_ && at_rest;
  if (report.froze() && (was_reset || now >= holds_until_)) fall_silent(now, report);
  const bool resumes = awaits_rest_ && at_rest && now >= rests_by_;
  if (resumes) {
    awaits_rest_ = silent_ = false;
    last_ = {};
  }
  report.awaits_rest = awaits_rest_;
  return resumes;
}

// The base may be braking by itself, and no command for its true speed is in the log. But one that
// only knows a timeout takes even a late command. If that would set it off from rest, zero follows
// it.
void Pacer::fall_silent(Instant now, const Report& report) {
  const bool set_off = report.sent_late && !unsent_ && limits_.base.only_times_out() &&
                       last_.velocity != Velocity{} &&
                       now >= holds_until_ + kTickPeriod + time_to_stop(limits_, last_.velocity);
  if (set_off) last_ = {};
  silent_ = !set_off;
  awaits_rest_ = true;
}

bool Pacer::is_too_old(const Schedule& schedule, Instant now) const {
  return now > fresh_until(schedule, true);
}

bool Pacer::has_time_to_start(const Schedule& schedule, Instant now) const {
  const Velocity first = schedule.at(tick_);
  // After any wait for its step, a stall and a keeper's round trip must fit before the age limit.
  const Duration round_trip = limits_.base.is_keeper() ? kLongestWait : 0ms;
  if (allowed_at(first) + round_trip > fresh_until(schedule, true)) return false;
  return arrives_in_time(now, schedule.margins.lapse) && !is_too_soon(now, first);
}

// A lease's last command must leave time for a stall, and then for a step of the brake.
bool Pacer::runs_late(const Lease& lease, Instant now) const {
  const Schedule& running = lease.running();
  // A keeper would run out on the renewal of a plan that has not started.
  if (renewed_ && starts_between_ticks(limits_)) return true;
  if (is_too_soon(now, running.at(tick_))) return true;
  // Until its tick ends, a blend is no faster than a base that has braked by itself.
  if (lease.blends_on(tick_)) return brakes_until(now) > next_tick_at();
  if (!arrives_in_time(now, 0ms)) return true;
  if (tick_ >= running.brake_tick) return false;
  if (limits_.base.only_times_out()) return now > fresh_until(running, false);
  return now + kLongestStall + kQuarter > running.expires;
}

// A base that has begun to brake by itself goes on until it reads a command, up to its lag later.
Instant Pacer::brakes_until(Instant sent) const {
  return sent > holds_until_ ? sent + limits_.base.lag : sent;
}

// Whether this tick's command is sure to reach the base before that has braked by itself for over
// `lapse`. Any but the full brake's would then speed it up again.
bool Pacer::arrives_in_time(Instant now, Duration lapse) const {
  if (last_.velocity == Velocity{}) return true;
  return std::min(now + timing_.time_to_send, next_tick_at()) <= holds_until_ + lapse;
}

// The last moment at which a command of that plan may be sent, for P1 to hold when it arrives.
// A base that only knows a timeout begins to count then.
Instant Pacer::fresh_until(const Schedule& schedule, bool starts) const {
  Instant arrives = limits_.base.only_times_out() ? schedule.expires : kNever;
  if (starts) arrives = std::min(arrives, starts_by(limits_, schedule));
  return arrives - timing_.time_to_send;
}

// Only while a shorter step is to be had. Otherwise the tick waits for as long as it takes.
bool Pacer::is_too_soon(Instant now, Velocity next) const {
  return spare_quarters_ > 0 && allowed_at(next) > waits_until(now);
}

// Any longer, and a stall could cost the tick, or the base begin to brake.
Instant Pacer::waits_until(Instant now) const {
  Instant latest = grid_.start_of(tick_) + kLongestWait;
  if (last_.velocity != Velocity{}) latest = std::min(latest, holds_until_);
  return std::max(now, latest);
}

Instant Pacer::allowed_at(Velocity next) const {
  return timing_.steps_from + time_between(limits_, last_.velocity, next, timing_.rise_margin);
}

// A braking keeper's wheels are below the last command. They must not rise toward it for a plan
// that only goes on with the brake.
bool Pacer::brakes_on(Velocity next, std::int32_t speed_limit_um_s) const {
  if (last_.source != Source::kBrake) return false;
  const Velocity braked = brake(limits_, last_.velocity);
  const auto falls = [&](std::int32_t Velocity::*axis) {
    return last_.velocity.*axis != 0 && next.*axis == braked.*axis;
  };
  return falls(&Velocity::linear_um_s) || falls(&Velocity::angular_urad_s) ||
         magnitude(last_.velocity.linear_um_s) > speed_limit_um_s;
}

void Pacer::give_command(const Lease& lease, Instant now, Report& report) {
  // The base may lack a late or void command, and only a whole step is sure to undo that.
  const bool is_whole = report.sent_late && !may_yet_leave();
  const int quarters = is_whole ? 0 : quarters_to_leave_out(lease, now);
  Command next = lease.command(tick_, last_.velocity, full_brake(lease, quarters));
  if (report.started) next.eases = brakes_on(next.velocity, report.speed_limit_um_s);
  next.valid_until = valid_until(lease.running(), next.source, quarters);
  // A stamp carries no `accept_by`, so its one deadline must keep a plan from starting too late.
  if (report.started && limits_.base.reads_stamps()) {
    next.valid_until = std::min(next.valid_until, lease.running().captured + limits_.accept_within);
  }
  next.accept_by = accept_by(lease, next, report, quarters);
  report.step = step_ = time_between(limits_, last_.velocity, next.velocity);
  report.shortened = quarters > 0 && next.source == Source::kBrake;
  if (report.shortened) report.time_for_step = waits_until(now) - timing_.steps_from;
  report.not_before = not_before(now, next.velocity, report.shortened);
  report.send_by = send_by(lease, next, report.started);
  if (limits_.base.is_keeper()) {
    // A stall and the link's round trip can fill a tick, so the wait must take nothing from them.
    // A keeper slews, and no late command can jerk its wheels.
    const Instant began = grid_.start_of(tick_);
    const Duration waited = std::clamp(report.not_before, began, began + kLongestWait) - began;
    next.accept_by = std::min(next.accept_by + waited,
                              stale_after(limits_, lease.running(), next, report.started));
  }
  if (next.source != Source::kStop) report.schedule = lease.running().id;
  report.command = last_ = next;
  decided_at_ = now;
  renewed_ = false;
  due_at_ = std::max(report.not_before, grid_.start_of(tick_));
  if (report.froze()) due_at_.reset();

  spare_quarters_ -= quarters;
  if (next.source != Source::kBrake) spare_quarters_ = quarters_to_spare(next.velocity);
}

// As few as will do, and none that the base has already braked for by itself.
int Pacer::quarters_to_leave_out(const Lease& lease, Instant now) const {
  if (lease.follows_schedule(tick_)) return 0;
  int quarters = 0;
  while (quarters < std::min(spare_quarters_, kQuarters - 1) &&
         is_too_soon(now, full_brake(lease, quarters)) &&
         brakes_until(now) < holds_until_ + kTickPeriod - (quarters + 1) * kQuarter &&
         lease.has_room_for(tick_, full_brake(lease, quarters + 1))) {
    ++quarters;
  }
  return quarters;
}

// The stop must still end in time if the board then freezes.
int Pacer::quarters_to_spare(Velocity from) const {
  const Duration held = limits_.base.only_times_out() ? limits_.base.timeout : 0ms;
  const Duration spare = kStopWithin - held - time_to_stop(limits_, from);
  return static_cast<int>(std::min(spare, kTickPeriod) / kQuarter);
}

// A base may sit out a freeze under a lease. Any tick that it missed after that still counts, or
// one freeze after another could draw a stop out. They count from when the last command left.
Velocity Pacer::full_brake(const Lease& lease, int quarters) const {
  const Tick lease_end = last_.source == Source::kPlan ? lease.running().brake_tick : 0;
  const Tick first = std::min(tick_, std::max(left_in_ + 1, lease_end));
  return brake(limits_, last_.velocity, tick_ - first + 1, quarters);
}

Instant Pacer::valid_until(const Schedule& running, Source source, int quarters) const {
  const Instant deadline = grid_.start_of(tick_) + kCommandLife;
  if (source == Source::kPlan) return std::min(deadline, running.expires);
  const bool drawn_out = running.eased || spare_quarters_ - quarters < kQuarters;
  return source == Source::kBrake && drawn_out ? deadline - kEasedMargin : deadline;
}

// The board can freeze between any check and the write to the motors, so what was checked against
// the clock has to travel with the command.
Instant Pacer::accept_by(const Lease& lease, const Command& next, const Report& report,
                         int quarters) const {
  const bool starts = report.started;
  const Instant by = std::min(stale_after(limits_, lease.running(), next, starts), next_tick_at());
  if (last_.velocity == Velocity{} || lease.blends_on(tick_)) return by;
  // A keeper that has begun to brake slews up to a plan's command, and never up to an eased one.
  if (limits_.base.is_keeper()) return by;
  // A step from a rise that the base never got may be no slower than what it holds.
  if (!lease.follows_schedule(tick_) && !report.sent_late)
    return std::min(by, holds_until_ + kTickPeriod - quarters * kQuarter);
  return std::min(by, holds_until_ + (starts ? lease.running().margins.lapse : 0ms));
}

Instant Pacer::not_before(Instant now, Velocity next, bool shortened) const {
  Instant due = allowed_at(next);
  // A step that was shortened for the lease's expiry takes over just then. A base with a lag could
  // brake for all of that if the tick woke late, and the step would no longer do.
  if (shortened && holds_until_ < grid_.start_of(tick_) + kLongestWait) {
    due = std::max(due, holds_until_ - std::min(limits_.base.lag, Beat::kJitter));
  }
  // After a write that was held up, one that left late would count as lost too, and so would the
  // rest. Waiting costs the stop a tick, so a loss alone must never come to this.
  if (may_yet_leave() && now < due && due + timing_.time_on_link > next_tick_at()) {
    due = std::max(due, next_tick_at());
  }
  return due;
}

// Any command may be the last that a base with only a timeout gets. So none is sent from which it
// could not rest in time, and the one before it, which passed this test, ends the stop. But if
// a write itself was frozen for so long that the timeout is too late, only more commands can help.
Instant Pacer::send_by(const Lease& lease, const Command& next, bool starts) const {
  Instant by = next.accept_by;
  if (!limits_.base.only_times_out()) return by;
  if (next.source == Source::kPlan) by = std::min(by, fresh_until(lease.running(), starts));
  if (next.velocity == Velocity{} || (overdue_ && next.source == Source::kBrake)) return by;
  const Duration until_rest =
      timing_.time_to_send + limits_.base.timeout + time_to_stop(limits_, next.velocity);
  if (next.source == Source::kBrake) by = std::min(by, stop_due_ - until_rest);
  return std::min(by, rest_due(lease) - until_rest);
}

// P3, if no plan drives after this tick.
Instant Pacer::rest_due(const Lease& lease) const {
  return grid_.start_of(lease.end_after(tick_)) + lease.blend_by(tick_) + kStopWithin;
}

void Pacer::sent(const Lease& lease, const Sending& sending, Instant now) {
  if (sending.told > last_.accept_by) {
    const Instant may_leave = std::max(now, last_.accept_by + 1us);
    beat_.note_lost(step_, sending.returned, may_leave);
    return sent(lease, may_leave, true);
  }
  const Instant said = sending.told.value_or(sending.returned);
  const Instant left = std::max(said, sending.began);
  sent(lease, left, false);
  if (left == said) beat_.note_link(left - sending.began);
  if (sent_late_) return beat_.note_late(step_, left);
  beat_.note(step_, due_at_, sending.began, left);
}

void Pacer::sent(const Lease& lease, Instant left, bool lost) {
  sent_late_ = left > last_.accept_by;
  left_in_ = sent_late_ ? std::max(grid_.tick_at(left), tick_) : tick_;
  lost_ = lost;
  unsent_ = false;
  // A command that may be leaving just now would put the brake off by a whole step.
  if (lost) spare_quarters_ = quarters_if_lost(limits_, lease.running(), last_);
  if (starts_between_ticks(limits_)) {
    // It bears a command that comes after it has begun to brake.
    if (!sent_late_) holds_until_ = grid_.start_of(tick_) + kCommandLife;
  } else if (!limits_.base.only_times_out()) {
    if (!sent_late_) holds_until_ = last_.valid_until;
  } else if (!sent_late_ || (!lost && left < holds_until_)) {
    holds_until_ = decided_at_ + limits_.base.timeout;
  }
  if (last_.source == Source::kBrake) {
    stop_due_ = std::min(stop_due_, rest_due(lease));
  } else if (!lost) {
    stop_due_ = kNever;
  }
  if (awaits_rest_) return;
  const Instant lapses = limits_.base.lapses_by(left, last_.valid_until);
  const Instant rests = lapses + time_to_stop(limits_, last_.velocity);
  rests_by_ = std::max(rests_by_, rests);
  if (!lost) overdue_ = rests > rest_due(lease);
}

void Pacer::unsent() {
  sent_late_ = unsent_ = true;
  left_in_ = tick_;
  beat_.note_unsent(step_);
}

bool Pacer::may_yet_leave() const { return lost_ && !unsent_; }

bool Pacer::may_renew(Instant now) const {
  if (renewed_ || sent_late_ || limits_.base.only_times_out()) return false;
  if (last_.velocity == Velocity{}) return false;
  const bool lapses_soon = last_.valid_until < next_tick_at() + kSpareTime;
  if (starts_between_ticks(limits_)) {
    return now < next_tick_at() && !silent_ && (lapses_soon || last_.source == Source::kBrake);
  }
  return lapses_soon && now + timing_.time_on_link < last_.valid_until;
}

Command Pacer::renewal(FrameNumber frame) const {
  return {
      .tick = tick_ + 1,
      .velocity = last_.velocity,
      .source = Source::kPlan,
      .frame = frame,
      .valid_until = next_tick_at() + kTickPeriod,
      .accept_by = starts_between_ticks(limits_) ? next_tick_at() + kSpareTime : last_.valid_until,
      .between_ticks = true};
}

void Pacer::renewed(bool surely) {
  const Instant until = renewal({}).valid_until;
  if (surely) holds_until_ = until;
  rests_by_ = std::max(rests_by_, until + limits_.base.lag + time_to_stop(limits_, last_.velocity));
  renewed_ = true;
}

}  // namespace leash::guard
