#include "log/read/course.h"

#include <algorithm>

#include "log/velocities.h"

namespace leash::log {
namespace {

constexpr auto kTicksPerSecond = static_cast<std::int32_t>(1s / kTickPeriod);
// A robot refuses limits that need more than 13.
constexpr int kLongestRampTicks = 1000;

std::int32_t toward_zero(std::int32_t speed, std::int32_t step) {
  return speed - std::clamp(speed, -step, step);
}

Velocity slower(Velocity command, const Boot& boot, int steps = 1, int quarters = 0) {
  const auto step = [&](const AxisLimits& axis) {
    const std::int32_t whole = std::max(axis.brake_per_s2() / kTicksPerSecond, 0);
    return steps * whole - quarters * (whole / 4);
  };
  return {toward_zero(command.linear_um_s, step(boot.linear())),
          toward_zero(command.angular_urad_s, step(boot.angular()))};
}

}  // namespace

const char* name(Source source) {
  if (source == Source::kPlan) return "plan";
  return source == Source::kBrake ? "brake" : "stop";
}

Course::Course(const Schedule& schedule)
    : schedule_(std::make_shared<Schedule>(schedule)),
      first_tick_(schedule.first_tick()),
      commands_(unpack(schedule.commands())) {
  leased_ticks_ = std::min<Tick>(schedule.leased_ticks(), std::ssize(commands_));
}

std::optional<Course> Course::braking_from(Tick tick, const Boot& boot, int quarters) const {
  const int more = quarters / 4;
  return braking_with(slower(at(tick - 1).command, boot, 1 + more, quarters), tick + more, boot);
}

std::optional<Course> Course::braking_with(Velocity first, Tick tick, const Boot& boot) const {
  if (std::min(boot.linear().brake_per_s2(), boot.angular().brake_per_s2()) < kTicksPerSecond) {
    return std::nullopt;
  }
  Course ramp;
  ramp.schedule_ = schedule_;
  ramp.first_tick_ = tick;
  for (ramp.commands_ = {first}; ramp.commands_.back() != Velocity{};) {
    if (ramp.commands_.size() == kLongestRampTicks) return std::nullopt;
    ramp.commands_.push_back(slower(ramp.commands_.back(), boot));
  }
  return ramp;
}

Row Course::at(Tick tick) const {
  if (tick < first_tick_ || tick >= at_rest_by()) return {tick};
  const Velocity command = commands_[tick - first_tick_];
  if (tick < lease_end()) return {tick, command, Source::kPlan, schedule_.get()};
  if (command == Velocity{}) return {tick};
  return {tick, command, Source::kBrake, schedule_.get()};
}

}  // namespace leash::log
