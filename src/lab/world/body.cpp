#include "lab/world/body.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/time.h"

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

records::Source recorded(guard::Source source) {
  if (source == guard::Source::kPlan) return records::Source::kPlan;
  return source == guard::Source::kBrake ? records::Source::kBrake : records::Source::kStop;
}

}  // namespace

Body::Body(const Scenario& scenario, NodeIndex robot)
    : limits_(scenario.robot_group(robot).limits),
      clock_(scenario.nodes[robot].clock),
      trip_m_(scenario.robot_group(robot).trip_m),
      dwell_s_(scenario.robot_group(robot).dwell_s),
      bend_rad_(scenario.robot_group(robot).bend_rad),
      random_(stable_hash("body", scenario.nodes[robot].seed)),
      next_trip_at_(scenario.nodes[robot].start_at) {
  const double side_m = std::sqrt(kFloorPerRobotM2 * scenario.robot_count());
  pose_ = {{random_.uniform(0, side_m), random_.uniform(0, side_m)},
           random_.uniform(-std::numbers::pi, std::numbers::pi)};
}

void Body::advance(Duration now, Witness& witness) {
  while (next_event() <= now) {
    move_to(next_event());
    if (posed_at_ == next_watchdog_at_) {
      show_watchdog(witness);
    } else {
      begin_trip(witness);
    }
  }
  now_ = std::max(now_, now);
}

void Body::command(Duration now, BootId boot, Instant sent, const guard::Command& command,
                   Witness& witness) {
  advance(now, witness);
  move_to(now_);
  const records::Motor row{.boot = boot,
                           .tick = command.tick,
                           .sent = sent,
                           .valid_until = command.valid_until,
                           .velocity = command.velocity,
                           .base_before = velocity_at(now_),
                           .source = recorded(command.source),
                           .frame = command.frame,
                           .discarded = clock_.read(now_) > command.accept_by};
  if (!row.discarded) {
    boot_ = boot;
    held_ = command.velocity;
    lapses_at_ = std::max(now_, clock_.reaches(command.valid_until));
    next_watchdog_at_ = held_ == Velocity{} ? Duration::max() : lapses_at_ + kTickPeriod;
  }
  show(row, witness);
}

Duration Body::next_event() const { return std::min(next_watchdog_at_, next_trip_at_); }

std::string Body::instruction() const { return dwelling() ? "" : instruction_for(trips_, goal_); }

Velocity Body::velocity_at(Duration time) const {
  return {Ramp{held_.linear_um_s, limits_.linear.brake_per_s2}.speed(time - lapses_at_),
          Ramp{held_.angular_urad_s, limits_.angular.brake_per_s2}.speed(time - lapses_at_)};
}

Pose Body::pose_at(Duration time) const {
  if (held_ == Velocity{}) return pose_;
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
  const double length_m = random_.uniform(trip_m_.low, trip_m_.high);
  goal_ = Pose{pose_.position, bearing_}.moved(length_m, 0).position;
  next_trip_at_ = Duration::max();
  witness.see(records::Trip{posed_at_, ++trips_, false, to_goal_um()});
}

}  // namespace leash::lab
