#include "rig/motors.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace leash::rig {
namespace {

using guard::Source;

std::int32_t braked(std::int32_t speed, const guard::AxisLimits& axis, Duration time) {
  const auto shed = std::clamp<Duration>(time, 0s, 1s) * axis.brake_per_s2 / 1s;
  return static_cast<std::int32_t>(speed - std::clamp<std::int64_t>(speed, -shed, shed));
}

Velocity braked(Velocity from, const guard::Limits& limits, Duration time) {
  return {braked(from.linear_um_s, limits.linear, time),
          braked(from.angular_urad_s, limits.angular, time)};
}

double seconds_needed(const guard::AxisLimits& axis, std::int64_t from, std::int64_t to) {
  const std::int64_t kept = from * to > 0 ? std::min(std::abs(from), std::abs(to)) : 0;
  return static_cast<double>(std::abs(from) - kept) / axis.brake_per_s2 +
         static_cast<double>(std::abs(to) - kept) / axis.accel_per_s2;
}

bool within(const guard::AxisLimits& axis, std::int64_t from, std::int64_t to, Duration time) {
  return std::abs(to) <= axis.max_per_s &&
         seconds_needed(axis, from, to) * 1e6 <= static_cast<double>(time.count()) + 0.001;
}

}  // namespace

void Motors::take(Instant now, const guard::Command& command, bool local_stop,
                  std::int32_t speed_limit_um_s, Duration frozen) {
  decided_at_ = now - frozen;
  const bool has_deadlines = limits_.base.timeout == 0s;
  if (has_deadlines && now > command.accept_by) {
    if (!command.between_ticks) ++discarded_;
    return;
  }
  if (command.between_ticks) return judge_renewal(now, command, local_stop);
  judge_change(now, command, local_stop, speed_limit_um_s);
  held_ = command.velocity;
  sent_at_ = now;
  was_late_ = now > grid_.start_of(command.tick);
  lapses_at_ = has_deadlines ? command.valid_until : now + limits_.base.timeout;
  if (command.source == Source::kPlan) judge_plan(now, command);
  if (command.source != Source::kPlan) {
    require(held_ == Velocity{} || speed(lease_end_ + 300ms) == Velocity{}, "P3 in time", command);
  }
  commands_.push_back(command);
}

void Motors::note_unsent(const guard::Command& command) {
  lease_expires_ = expiry_of(command.frame);
}

void Motors::coast(Instant now, Velocity velocity) {
  held_ = velocity;
  lapses_at_ = now;
}

Velocity Motors::speed(Instant now) const { return braked(held_, limits_, now - lapses_at_); }

int Motors::ticks_from(Source source) const {
  return static_cast<int>(std::ranges::count(commands_, source, &guard::Command::source));
}

std::vector<std::uint64_t> Motors::frames() const {
  std::vector<std::uint64_t> frames;
  for (const guard::Command& command : commands_) {
    const auto frame = static_cast<std::uint64_t>(command.frame);
    if (command.source != Source::kPlan) continue;
    if (frames.empty() || frames.back() != frame) frames.push_back(frame);
  }
  return frames;
}

Instant Motors::expiry_of(FrameNumber frame) const {
  const Instant latest =
      captures_.at(frame) + limits_.expire_after - limits_.base.timeout - limits_.base.lag;
  const auto ends = plan_ends_.find(frame);
  return ends == plan_ends_.end() ? latest : std::min(latest, ends->second);
}

void Motors::judge_renewal(Instant now, const guard::Command& command, bool local_stop) {
  const Instant captured = captures_.at(command.frame);
  require(
      now - captured <= limits_.accept_within && command.valid_until <= expiry_of(command.frame),
      "P1 renewal", command);
  require(command.source == Source::kPlan && command.frame > newest_, "P2 renewal", command);
  require(!local_stop && !limits_.base.only_times_out() && !commands_.empty() &&
              command.valid_until <= grid_.start_of(commands_.back().tick + 2),
          "P3 renewal", command);
  require(command.velocity == held_ && (now <= lapses_at_ || limits_.base.is_keeper()),
          "P4 renewal", command);
  lapses_at_ = command.valid_until;
}

// In the tick in which a lease expires, the full brake counts from the expiry.
bool Motors::is_blend(const guard::Command& command) const {
  const Duration left =
      lease_expires_ == Instant::min() ? 0ms : lease_expires_ - grid_.start_of(command.tick);
  if (command.source != Source::kBrake || left <= 0ms || left >= kTickPeriod) return false;
  const Velocity most = braked(held_, limits_, kTickPeriod - left);
  const auto within = [](std::int32_t speed, std::int32_t bound) {
    return speed >= std::min(bound, 0) && speed <= std::max(bound, 0);
  };
  return limits_.stop_within_um == 0 && command.velocity != braked(held_, limits_, kTickPeriod) &&
         within(command.velocity.linear_um_s, most.linear_um_s) &&
         within(command.velocity.angular_urad_s, most.angular_urad_s);
}

void Motors::judge_plan(Instant now, const guard::Command& command) {
  const Instant captured = captures_.at(command.frame);
  const Instant expiry = captured + limits_.expire_after;
  require(grid_.start_of(command.tick + 1) <= expiry && lapses_at_ <= expiry, "P1 expiry", command);
  const bool continues = !commands_.empty() && commands_.back().source == Source::kPlan &&
                         commands_.back().frame == command.frame &&
                         commands_.back().tick + 1 == command.tick;
  if (!continues) {
    require(now - captured <= limits_.accept_within, "P1 start", command);
    require(command.frame > newest_, "P2", command);
  }
  newest_ = command.frame;
  last_planned_ = command.velocity;
  stop_ticks_ = stop_um_s_ = 0;
  eased_ = false;
  lease_expires_ = expiry_of(command.frame);
  lease_end_ = std::min(expiry, std::max(now, grid_.start_of(command.tick + 1)));
}

void Motors::judge_change(Instant now, const guard::Command& command, bool local_stop,
                          std::int32_t speed_limit_um_s) {
  const Tick ticks = commands_.empty() ? 0 : command.tick - commands_.back().tick;
  // A base that only knows a timeout can sit out a freeze. The lease then lasts until this command.
  const bool sat_out = ticks > 1 && now < lapses_at_ + kTickPeriod && limits_.base.timeout > 0s;
  if (sat_out && lease_expires_ > lease_end_) {
    lease_end_ = std::min(lease_expires_, grid_.start_of(command.tick));
  }
  const Velocity wheels = speed(now);
  require(!sat_out || command.source != Source::kPlan || wheels == Velocity{}, "P3 after a freeze",
          command);
  const Velocity from = ticks == 1 || sat_out ? held_ : wheels;
  const Velocity to = command.velocity;
  const Duration most = sat_out ? ticks * kTickPeriod : kTickPeriod;
  require(within(limits_.linear, from.linear_um_s, to.linear_um_s, most) &&
              within(limits_.angular, from.angular_urad_s, to.angular_urad_s, most),
          "P4", command);
  const double needs_s =
      std::max(seconds_needed(limits_.linear, from.linear_um_s, to.linear_um_s),
               seconds_needed(limits_.angular, from.angular_urad_s, to.angular_urad_s));
  // Virtual time has no jitter, so rounding is allowed for, and the loop's own 0.9 ms if the last
  // command left late.
  const double short_us = needs_s * 1e6 - static_cast<double>((now - sent_at_).count());
  lead_us_ = std::max(lead_us_, 0.0) + short_us;
  require(lead_us_ < 950 && (was_late_ || short_us < 2), "P4 in real time", command);
  for (const auto& [axis, limits] : {std::pair(&Velocity::linear_um_s, limits_.linear),
                                     std::pair(&Velocity::angular_urad_s, limits_.angular)}) {
    require(std::abs(to.*axis) <= std::abs(wheels.*axis) ||
                (command.source == Source::kPlan &&
                 within(limits, wheels.*axis, to.*axis, kTickPeriod + 2us)),
            "P4 at the wheels", command);
  }

  if (ticks == 1 && !local_stop && std::abs(to.linear_um_s) < speed_limit_um_s &&
      is_blend(command)) {
    lease_end_ = std::max(lease_end_, std::exchange(lease_expires_, Instant::min()));
    last_planned_ = to;
    return;
  }

  // After a freeze, the brake may be from a rising command that was never sent.
  const auto undoing = [](const guard::AxisLimits& axis) {
    return kTickPeriod * axis.accel_per_s2 / axis.brake_per_s2;
  };
  const Duration undoes =
      std::max({kTickPeriod / 2, undoing(limits_.linear), undoing(limits_.angular)});
  const Velocity fully =
      sat_out ? braked(from, limits_, kTickPeriod - undoes) : least_brake(command, from);
  const bool brakes = sat_out ? std::abs(to.linear_um_s) <= std::abs(fully.linear_um_s) &&
                                    std::abs(to.angular_urad_s) <= std::abs(fully.angular_urad_s)
                              : to == fully;
  require(std::abs(to.linear_um_s) <= std::max(speed_limit_um_s, std::abs(fully.linear_um_s)),
          "P4 speed limit", command);
  require(speed_limit_um_s > 0 || brakes, "P4 zero speed limit", command);
  if (command.source == Source::kPlan) return;
  lease_expires_ = Instant::min();
  const bool may_ease = limits_.stop_within_um > 0 && !sat_out && !local_stop &&
                        speed_limit_um_s == guard::kNoSpeedLimit;
  require(may_ease || brakes, "P3 full rate", command);
  if (sat_out) {
    last_planned_ = to;
    stop_ticks_ = 0;
    eased_ = false;
  } else {
    judge_stop(command, from, fully);
  }
}

// A step may leave out the quarters that it had no time for, and a stop four in all.
Velocity Motors::least_brake(const guard::Command& command, Velocity from) {
  if (command.source != Source::kBrake) quarters_short_ = 0;
  const Instant due = std::min(grid_.start_of(command.tick) + 7700us, lapses_at_);
  const Duration time = std::max(due, decided_at_) - sent_at_;
  const Velocity fully = braked(from, limits_, kTickPeriod);
  if (command.source != Source::kBrake || command.velocity == fully) return fully;
  for (int left_out = 1; left_out < 4 && time < kTickPeriod - (left_out - 1) * 5ms; ++left_out) {
    if (command.velocity != braked(from, limits_, kTickPeriod - left_out * 5ms)) continue;
    quarters_short_ += left_out;
    return quarters_short_ <= 4 ? command.velocity : fully;
  }
  return fully;
}

void Motors::judge_stop(const guard::Command& command, Velocity from, Velocity fully) {
  const Velocity to = command.velocity;
  const Tick k = stop_ticks_ = std::min<Tick>(stop_ticks_ + 1, 14);
  for (const auto axis : {&Velocity::linear_um_s, &Velocity::angular_urad_s}) {
    const std::int64_t speed = std::abs(to.*axis);
    const bool slows = speed < std::abs(from.*axis) &&
                       speed * 210 <= std::abs(last_planned_.*axis) * (210 - k * (k + 1));
    require(speed == 0 || slows, "P3 easing", command);
  }
  eased_ |= to.linear_um_s != fully.linear_um_s;
  stop_um_s_ += std::abs(to.linear_um_s);
  require(!eased_ || stop_um_s_ <= std::int64_t{limits_.stop_within_um} * kTicksPerSecond,
          "P3 distance", command);
}

void Motors::require(bool kept, const char* promise, const guard::Command& command) {
  if (!kept) broken_.push_back(fmt::format("{} on tick {}", promise, command.tick));
}

}  // namespace leash::rig
