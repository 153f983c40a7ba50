#include "lab/world/body.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "base/time.h"
#include "lab/world/mid_cycle.h"

namespace leash::lab {
namespace {

constexpr double kFloorPerRobotM2 = 25;

// One axis: `held` until the command lapses, then a ramp to zero. Times count from the lapse.
struct Ramp {
  std::int32_t held;
  std::int32_t brake_per_s2;

  [[nodiscard]] std::int32_t speed(Duration time) const {
    if (time <= Duration::zero()) return held;
    const std::int64_t shed = std::min<Duration>(time, 1s).count() * brake_per_s2 / 1'000'000;
    const auto left = static_cast<std::int32_t>(std::max<std::int64_t>(0, std::abs(held) - shed));
    return held < 0 ? -left : left;
  }

  // In metres or radians, from where the command lapsed.
  [[nodiscard]] double position(Duration time) const {
    if (time <= Duration::zero()) return held / 1e6 * to_seconds(time);
    const double stop_s = std::abs(held) / static_cast<double>(brake_per_s2);
    const double braked_s = std::min(to_seconds(time), stop_s);
    return (held - std::copysign(brake_per_s2 * braked_s / 2, held)) / 1e6 * braked_s;
  }
};

// A keeper reports at least once a tick, so the span is no longer than that.
Pose slewed(const Pose& pose, const Firmware& firmware, Duration from, Duration to) {
  constexpr int kSlices = 4;
  double metres = 0;
  double radians = 0;
  const double slice_s = to_seconds(to - from) / kSlices;
  for (int slice = 0; slice < kSlices; ++slice) {
    const Velocity middle =
        firmware.velocity_at(from + (to - from) * (2 * slice + 1) / (2 * kSlices));
    metres += middle.linear_um_s / 1e6 * slice_s;
    radians += middle.angular_urad_s / 1e6 * slice_s;
  }
  return pose.moved(metres, radians);
}

records::Source recorded(guard::Source source) {
  if (source == guard::Source::kPlan) return records::Source::kPlan;
  return source == guard::Source::kBrake ? records::Source::kBrake : records::Source::kStop;
}

}  // namespace

Body::Body(const Scenario& scenario, NodeIndex robot)
    : limits_(scenario.robot_group(robot).limits),
      base_(scenario.robot_group(robot).base),
      clock_(scenario.nodes[robot].clock),
      look_phase_(stable_hash("look", scenario.nodes[robot].seed) % BaseSpec::kLooksEvery.count()),
      trip_m_(scenario.robot_group(robot).trip_m),
      dwell_s_(scenario.robot_group(robot).dwell_s),
      bend_rad_(scenario.robot_group(robot).bend_rad),
      random_(stable_hash("body", scenario.nodes[robot].seed)),
      next_trip_at_(scenario.nodes[robot].start_at) {
  if (base_.kind == BaseSpec::Kind::kKeeper) firmware_.emplace(scenario, robot);
  const FirstTrip first = draw_first_trip(scenario, robot);
  next_trip_at_ += first.after;
  first_trip_m_ = first.length_m;
  const double side_m = std::sqrt(kFloorPerRobotM2 * scenario.robot_count());
  pose_ = {{random_.uniform(0, side_m), random_.uniform(0, side_m)},
           random_.uniform(-std::numbers::pi, std::numbers::pi)};
}

void Body::advance(Duration now, Witness& witness) {
  for (;;) {
    const Duration report = firmware_ ? firmware_->next_report() : Duration::max();
    const Duration next = std::min({next_event(), next_arrival(), next_limit_at_, report});
    if (next > now) break;
    move_to(next);
    if (next == next_watchdog_at_) {
      show_watchdog(witness);
    } else if (next == next_trip_at_) {
      begin_trip(witness);
    } else if (next == next_arrival()) {
      take(on_their_way_[arrived_++ % on_their_way_.size()].written, witness);
    } else if (next == next_limit_at_) {
      step_limiter();
    } else {
      firmware_->report();
    }
  }
  now_ = std::max(now_, now);
}

void Body::write(Duration now, const Written& written, Witness& witness) {
  advance(now, witness);
  // A limiter has taken the step of a look that falls just now.
  const Instant soonest = clock_.read(now_) + (base_.has_limiter ? 1us : 0us);
  const Duration arrives = base_.kind == BaseSpec::Kind::kStamped
                               ? std::max(now_, clock_.reaches(next_look(soonest)))
                               : now_ + base_.link;
  if (written_ - arrived_ == on_their_way_.size()) return;
  on_their_way_[written_++ % on_their_way_.size()] = {arrives, written};
  advance(now, witness);
}

Duration Body::next_arrival() const {
  if (arrived_ == written_) return Duration::max();
  return on_their_way_[arrived_ % on_their_way_.size()].arrives;
}

Instant Body::next_look(Instant time) const {
  const Duration since = (time.time_since_epoch() + look_phase_) % BaseSpec::kLooksEvery;
  return since == 0us ? time : time - since + BaseSpec::kLooksEvery;
}

void Body::take(const Written& written, Witness& witness) {
  const Velocity before = velocity_at(posed_at_);
  const std::optional<Instant> lapses = lapse_if_taken(written);
  if (!written.command) return;
  const guard::Command& command = *written.command;
  if (lapses) {
    boot_ = written.boot;
    held_ = command.velocity;
    lapses_at_ = std::max(posed_at_, clock_.reaches(*lapses));
    if (base_.has_limiter && next_limit_at_ == Duration::max()) next_limit_at_ = posed_at_;
    next_watchdog_at_ = still() ? Duration::max() : lapses_at_ + kTickPeriod;
  }
  show({.boot = written.boot,
        .tick = command.tick,
        .sent = written.sent,
        .valid_until = lapses.value_or(command.valid_until),
        .velocity = command.velocity,
        .base_before = before,
        .source = recorded(command.source),
        .frame = command.frame,
        .discarded = !lapses,
        .between_ticks = command.between_ticks},
       witness);
}

// On the robot's clock.
std::optional<Instant> Body::lapse_if_taken(const Written& written) {
  const Instant now = clock_.read(posed_at_);
  const auto only_if = [](bool taken, Instant lapses) {
    return taken ? std::optional(lapses) : std::nullopt;
  };
  if (firmware_) {
    const bool taken = firmware_->receive(posed_at_, written.frame);
    return only_if(taken, clock_.read(firmware_->lapses_at()));
  }
  if (base_.kind == BaseSpec::Kind::kTimeout) return now + base_.timeout;
  if (base_.kind == BaseSpec::Kind::kStamped) {
    const Instant lapses = next_look(written.sent - written.stamp_age + base_.timeout);
    return only_if(now < lapses, lapses);
  }
  return only_if(now <= written.command->accept_by, written.command->valid_until);
}

void Body::step_limiter() {
  const Velocity wanted = posed_at_ < lapses_at_ ? held_ : Velocity{};
  const auto step = [](const guard::AxisLimits& axis, std::int64_t from, std::int64_t to) {
    const auto in_a_look = [](std::int64_t per_s2) {
      return (per_s2 * BaseSpec::kLooksEvery + 1s - 1us) / 1s;
    };
    const std::int64_t rise = in_a_look(axis.accel_per_s2);
    const std::int64_t fall = in_a_look(axis.brake_per_s2);
    // A speed that passes zero rises for what is left of the look.
    const auto highest = [&](std::int64_t speed) {
      if (speed >= 0) return speed + rise;
      return speed + fall <= 0 ? speed + fall : (speed + fall) * rise / fall;
    };
    return static_cast<std::int32_t>(std::clamp(to, -highest(-from), highest(from)));
  };
  const bool rests = limited_ == Velocity{} && wanted == limited_;
  limited_ = {step(limits_.linear, limited_.linear_um_s, wanted.linear_um_s),
              step(limits_.angular, limited_.angular_urad_s, wanted.angular_urad_s)};
  next_limit_at_ =
      rests ? Duration::max() : clock_.reaches(next_look(clock_.read(posed_at_) + 1us));
}

bool Body::still() const {
  return firmware_ ? firmware_->still() : held_ == Velocity{} && limited_ == held_;
}

Duration Body::next_event() const { return std::min(next_watchdog_at_, next_trip_at_); }

std::string Body::instruction() const { return dwelling() ? "" : instruction_for(trips_, goal_); }

Velocity Body::velocity_at(Duration time) const {
  if (firmware_) return firmware_->velocity_at(time);
  if (base_.has_limiter) return limited_;
  return {Ramp{held_.linear_um_s, limits_.linear.brake_per_s2}.speed(time - lapses_at_),
          Ramp{held_.angular_urad_s, limits_.angular.brake_per_s2}.speed(time - lapses_at_)};
}

Pose Body::pose_at(Duration time) const {
  if (still()) return pose_;
  if (firmware_) return slewed(pose_, *firmware_, posed_at_, time);
  if (base_.has_limiter) {
    const double seconds = to_seconds(time - posed_at_);
    return pose_.moved(limited_.linear_um_s / 1e6 * seconds,
                       limited_.angular_urad_s / 1e6 * seconds);
  }
  const auto travel = [&](Ramp ramp) {
    return ramp.position(time - lapses_at_) - ramp.position(posed_at_ - lapses_at_);
  };
  return pose_.moved(travel({held_.linear_um_s, limits_.linear.brake_per_s2}),
                     travel({held_.angular_urad_s, limits_.angular.brake_per_s2}));
}

std::int64_t Body::to_goal_um() const {
  return dwelling() ? 0 : static_cast<std::int64_t>(pose_.distance_to(goal_) * 1e6);
}

void Body::move_to(Duration time) {
  pose_ = pose_at(time);
  posed_at_ = time;
}

// Arrival is judged only at rows. A moving robot has one at least every three ticks.
void Body::show(records::Motor row, Witness& witness) {
  row.at = posed_at_;
  row.trip = trip();
  row.to_goal_um = to_goal_um();
  witness.see(row);
  if (dwelling() || static_cast<double>(row.to_goal_um) > kArrivalM * 1e6) return;
  witness.see(records::Trip{posed_at_, trips_, true, row.to_goal_um});
  next_trip_at_ = posed_at_ + from_seconds(random_.uniform(dwell_s_.low, dwell_s_.high));
  if (next_trip_at_ == posed_at_) begin_trip(witness);
}

void Body::show_watchdog(Witness& witness) {
  const Velocity velocity = velocity_at(posed_at_);
  next_watchdog_at_ = velocity == Velocity{} ? Duration::max() : posed_at_ + kTickPeriod;
  show({.boot = boot_,
        .sent = clock_.read(posed_at_),
        .velocity = velocity,
        .base_before = velocity,
        .source = records::Source::kWatchdog},
       witness);
}

void Body::begin_trip(Witness& witness) {
  bearing_ = bend_rad_ && trips_ > 0 ? bearing_ + random_.uniform(-*bend_rad_, *bend_rad_)
                                     : random_.uniform(-std::numbers::pi, std::numbers::pi);
  const double length_m =
      std::exchange(first_trip_m_, {}).value_or(random_.uniform(trip_m_.low, trip_m_.high));
  goal_ = Pose{pose_.position, bearing_}.moved(length_m, 0).position;
  next_trip_at_ = Duration::max();
  witness.see(records::Trip{posed_at_, ++trips_, false, to_goal_um()});
}

}  // namespace leash::lab
