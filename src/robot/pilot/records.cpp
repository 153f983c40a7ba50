#include "robot/pilot/records.h"

#include <span>
#include <string>
#include <vector>

#include "log/velocities.h"

namespace leash::robot {
namespace {

void fill_axis(log::AxisLimits& out, const guard::AxisLimits& axis, std::int32_t top) {
  if (top != guard::kNoSpeedLimit) out.set_top_per_s(top);
  out.set_max_per_s(axis.max_per_s);
  out.set_accel_per_s2(axis.accel_per_s2);
  out.set_brake_per_s2(axis.brake_per_s2);
}

log::Velocities steps_of(const wire::Plan& plan) {
  std::vector<Velocity> steps;
  steps.reserve(plan.linear_um_s_size());
  for (int i = 0; i < plan.linear_um_s_size(); ++i) {
    steps.push_back({plan.linear_um_s(i), plan.angular_urad_s(i)});
  }
  return log::pack(steps);
}

void copy_named(const wire::Plan& plan, auto& out) {
  for (const wire::NamedValue& named : plan.named()) {
    log::NamedValue& copy = *out.add_named();
    copy.set_name(named.name());
    copy.set_value(named.value());
  }
}

}  // namespace

void fill(log::Boot& out, std::string_view robot, BootId boot, const guard::Limits& limits,
          guard::TickGrid grid) {
  out.set_robot(std::string(robot));
  out.set_id(static_cast<std::uint64_t>(boot));
  out.set_tick_origin_us(grid.origin.time_since_epoch().count());
  out.set_accept_within_us(limits.accept_within.count());
  out.set_expire_after_us(limits.expire_after.count());
  out.set_base_timeout_us(limits.base.timeout.count());
  out.set_base_only_times_out(limits.base.only_times_out());
  out.set_base_lag_us(limits.base.lag.count());
  out.set_base_is_keeper(limits.base.is_keeper());
  out.set_resumes_brakes(true);
  out.set_stop_within_um(limits.stop_within_um);
  out.set_min_radius_um(limits.min_radius_um);
  fill_axis(*out.mutable_linear(), limits.linear, limits.top.linear_um_s);
  fill_axis(*out.mutable_angular(), limits.angular, limits.top.angular_urad_s);
}

void fill(log::Schedule& out, const guard::Schedule& schedule, const wire::Plan& plan,
          std::string_view relay) {
  out.set_id(static_cast<std::uint64_t>(schedule.id));
  out.set_first_tick(schedule.first_tick);
  out.set_from_linear_um_s(schedule.from.linear_um_s);
  out.set_from_angular_urad_s(schedule.from.angular_urad_s);
  out.set_leased_ticks(schedule.brake_tick - schedule.first_tick);
  *out.mutable_commands() =
      log::pack(std::span(schedule.commands).first(schedule.rest_tick - schedule.first_tick));
  out.set_frame(static_cast<std::uint64_t>(schedule.frame));
  out.set_captured_us(schedule.captured.time_since_epoch().count());
  out.set_checksum(plan.checksum());
  out.set_instruction(static_cast<std::uint32_t>(schedule.instruction));
  out.set_model_version(plan.model_version().name());
  out.set_model_version_reported(plan.model_version().reported());
  if (plan.model_version().has_excused()) out.set_model_excused(plan.model_version().excused());
  out.set_server(plan.server());
  out.set_person(plan.person());
  out.set_relay(std::string(relay));
  out.set_epoch(static_cast<std::uint32_t>(schedule.epoch));
  out.set_step_us(plan.step_us());
  *out.mutable_steps() = steps_of(plan);
  out.set_slowed(plan.slowed());
  *out.mutable_onset() = plan.onset();
  out.set_slack_us(static_cast<std::uint32_t>(schedule.margins.slack.count()));
  out.set_lapse_us(static_cast<std::uint32_t>(schedule.margins.lapse.count()));
  out.set_blend_us(static_cast<std::uint32_t>(schedule.blend.count()));
  out.set_renews(schedule.renews);
  copy_named(plan, out);
  if (schedule.speed_limit.um_s != guard::kNoSpeedLimit) {
    out.set_speed_limit_um_s(schedule.speed_limit.um_s);
    out.set_slowed_from_us(schedule.speed_limit.since.time_since_epoch().count());
  }
}

void fill(log::TimedStop& out, const TimedStop& stop, guard::TickGrid grid) {
  out.set_lease_end_tick(grid.tick_at(stop.lease_end));
  out.set_from_linear_um_s(stop.from.linear_um_s);
  out.set_from_angular_urad_s(stop.from.angular_urad_s);
  out.set_took_ms(stop.took / 1ms);
  out.set_braking_ms(stop.braking / 1ms);
  out.set_too_slow(stop.too_slow);
}

void fill(log::Done& out, const wire::Plan& plan) {
  out.set_instruction(plan.frame().instruction());
  out.set_frame(plan.frame().number());
  out.set_model_version(plan.model_version().name());
  out.set_server(plan.server());
  copy_named(plan, out);
}

void fill(log::Brake& out, const guard::Report& report) {
  using log::Brake;
  constexpr std::array kForCut{Brake::UNSTATED, Brake::LOCAL_STOP,  Brake::NEW_INSTRUCTION,
                               Brake::SHUTDOWN, Brake::SPEED_LIMIT, Brake::LATE_TICK};
  static_assert(kForCut.size() == static_cast<std::size_t>(guard::Cut::kLate) + 1);
  const guard::Cut cut = report.cut == guard::Cut::kNone ? guard::Cut::kLate : report.cut;
  const bool held = report.only_held && cut == guard::Cut::kLocalStop;
  out.set_reason(held ? Brake::HOLD : kForCut[static_cast<std::size_t>(cut)]);
  if (!(report.froze() || report.shortened) || !report.command) return;
  Brake::Resumed& resumed = *out.mutable_resumed();
  resumed.set_schedule(static_cast<std::uint64_t>(report.schedule));
  resumed.set_linear_um_s(report.command->velocity.linear_um_s);
  resumed.set_angular_urad_s(report.command->velocity.angular_urad_s);
  if (report.shortened) {
    resumed.set_time_for_step_us(static_cast<std::int32_t>(report.time_for_step.count()));
  }
}

}  // namespace leash::robot
