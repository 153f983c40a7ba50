#include "guard/lease.h"

#include <algorithm>

#include "guard/limiter.h"

namespace leash::guard {
namespace {

// One that was made under a higher limit will do, if its lease is slow enough.
bool fits(const Schedule& schedule, std::int32_t limit) {
  if (schedule.speed_limit.um_s <= limit) return true;
  for (Tick tick = schedule.first_tick; tick < schedule.brake_tick; ++tick) {
    if (magnitude(schedule.at(tick).linear_um_s) > limit) return false;
  }
  return limit > 0;
}

bool passes(RimLimit rim, const Schedule& schedule, Tick tick) {
  return schedule.rim_um_s > rim.um_s && rim.speed_um_s(schedule.at(tick)) > rim.um_s;
}

}  // namespace

void Lease::take(const Order& order) {
  epoch_ = order.epoch;
  instruction_ = order.instruction;
  chained_ = order.chained;
  shut_down_ = order.shut_down;
  for (const std::optional<Schedule>* schedule : {&order.fallback, &order.durable}) {
    if (!*schedule) continue;
    std::shift_right(pending_.begin(), pending_.end(), 1);
    pending_.front() = *schedule;
  }
}

void Lease::drop_instruction() {
  instruction_ = InstructionId{};
  chained_ = 0;
}

std::optional<Refusal> Lease::objection(const Schedule& schedule, const Senses& senses,
                                        bool superseded) const {
  if (shut_down_) return Refusal::kShuttingDown;
  if (senses.local_stop) return Refusal::kLocalStop;
  if (schedule.epoch != epoch_) return Refusal::kOtherEpoch;
  if (!still_counts(schedule.instruction, instruction_, chained_))
    return Refusal::kOtherInstruction;
  if (schedule.pins != senses.pins) return Refusal::kOtherModelVersion;
  if (!fits(schedule, senses.speed_limit_um_s)) return Refusal::kSpeedLimit;
  if (passes(senses.rim, schedule, schedule.first_tick)) return Refusal::kSpeedLimit;
  if (superseded) return Refusal::kSuperseded;
  if (schedule.frame <= running_.frame) return Refusal::kNotNewer;
  return std::nullopt;
}

void Lease::start(const Schedule& schedule) {
  running_ = schedule;
  ramp_tick_ = running_.eased ? running_.rest_tick : running_.brake_tick;
  if (running_.blend > 0ms) ++ramp_tick_;
  if (running_.runs_out) ramp_tick_ = running_.brake_tick + 2;
}

void Lease::forget_due(Tick tick) {
  for (std::optional<Schedule>& schedule : pending_) {
    if (schedule && schedule->first_tick <= tick) schedule.reset();
  }
}

bool Lease::follows_schedule(Tick tick) const { return tick < ramp_tick_; }

Cut Lease::cut(Tick tick, const Senses& senses, bool late) {
  Cut why = late ? Cut::kLate : Cut::kNone;
  const bool swings = passes(senses.rim, running_, tick);
  if (swings || breaks_speed_limit(tick, senses.speed_limit_um_s)) why = Cut::kSpeedLimit;
  if (!still_counts(running_.instruction, instruction_, chained_)) why = Cut::kNewInstruction;
  if (shut_down_) why = Cut::kShutdown;
  if (senses.local_stop) why = Cut::kLocalStop;
  if (why != Cut::kNone) ramp_tick_ = tick;
  return why;
}

// A schedule made under a higher limit drives on while it is slow enough, but may not ease.
bool Lease::breaks_speed_limit(Tick tick, std::int32_t limit) const {
  if (running_.speed_limit.um_s <= limit) return false;
  if (limit == 0 || tick >= running_.brake_tick) return true;
  return magnitude(running_.at(tick).linear_um_s) > limit;
}

Command Lease::command(Tick tick, Velocity last, Velocity braked) const {
  if (tick < end_after(tick)) return {tick, running_.at(tick), Source::kPlan, running_.frame};
  const Velocity slower = follows_schedule(tick) ? running_.at(tick) : braked;
  if (slower == Velocity{}) return {tick};
  const bool runs_out = running_.runs_out && follows_schedule(tick);
  return {.tick = tick,
          .velocity = slower,
          .source = Source::kBrake,
          .frame = running_.frame,
          .eases = !runs_out && follows_schedule(tick) && slower != brake(limits_, last),
          .runs_out = runs_out};
}

// Once an ease has begun, the stop never falls behind the one that takes all the time and room
// that there is.
bool Lease::has_room_for(Tick tick, Velocity speed) const {
  const Tick tail = running_.brake_tick;
  const bool eased = running_.eased && follows_schedule(tail) &&
                     running_.at(tail) != brake(limits_, running_.at(tail - 1));
  return !eased || is_no_faster(speed, loosest_ease_at(limits_, running_, tick));
}

Duration Lease::blend_by(Tick tick) const {
  const Tick tail = running_.brake_tick;
  return tick >= tail && follows_schedule(tail) ? running_.blend : 0ms;
}

bool Lease::blends_on(Tick tick) const { return follows_schedule(tick) && blend_by(tick) > 0ms; }

Tick Lease::end_after(Tick tick) const {
  return std::min({ramp_tick_, running_.brake_tick, tick + 1});
}

}  // namespace leash::guard
