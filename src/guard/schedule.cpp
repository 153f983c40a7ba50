#include "guard/schedule.h"

#include <algorithm>

#include "guard/limiter.h"

namespace leash::guard {
namespace {

// A base that only knows a timeout keeps to the last command for that long if the board freezes.
Instant expiry(const Limits& limits, Instant captured) {
  return captured + limits.expire_after - limits.base_timeout;
}

}  // namespace

Instant lease_end(const Limits& limits, TickGrid grid, Instant captured) {
  return grid.start_of(grid.tick_at(expiry(limits, captured)));
}

std::optional<Schedule> make_schedule(const Limits& limits, TickGrid grid, const Plan& plan,
                                      Instant captured, Tick first_tick, Velocity from) {
  const Instant steps_end = captured + std::ssize(plan.linear_um_s) * plan.step;
  const Instant expires = std::min(expiry(limits, captured), steps_end);
  Schedule schedule{.epoch = plan.epoch,
                    .instruction = plan.instruction,
                    .frame = plan.frame,
                    .captured = captured,
                    .expires = expires,
                    .from = from,
                    .first_tick = first_tick,
                    .brake_tick = grid.tick_at(expires),
                    .eased = limits.stop_within_um > 0};
  const Duration age = grid.start_of(first_tick) - captured;
  if (age < 0ms || age > limits.accept_within - kSendTime) return std::nullopt;
  if (schedule.brake_tick <= first_tick) return std::nullopt;

  std::size_t count = 0;
  Velocity command = from;
  for (Tick tick = first_tick; tick < schedule.brake_tick; ++tick) {
    const auto step = static_cast<std::size_t>((grid.start_of(tick) - captured) / plan.step);
    command = step_toward(limits, command, {plan.linear_um_s[step], plan.angular_urad_s[step]});
    schedule.commands[count++] = command;
  }
  const Easing easing = easing_from(limits, command);
  for (Tick nth = 1; (command = ease(limits, command, easing, nth)) != Velocity{}; ++nth) {
    schedule.commands[count++] = command;
  }
  schedule.rest_tick = first_tick + static_cast<Tick>(count);
  return schedule;
}

}  // namespace leash::guard
