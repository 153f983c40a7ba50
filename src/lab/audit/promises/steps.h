// What a plan asks for at one age of its frame, as docs/promises.md defines it.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <optional>

#include "guard/limits.h"
#include "lab/audit/promises/motion.h"
#include "log/record.pb.h"

namespace leash::audit {

// How a schedule says that it departs from its plan: by a speed limit, or by its margins.
struct Slowing {
  Slowing() = default;
  explicit Slowing(const log::Schedule& schedule)
      : from_us(static_cast<double>(schedule.slowed_from_us()) -
                static_cast<double>(schedule.captured_us())),
        first_tick(schedule.first_tick()),
        catch_up(std::min<Duration>(Duration(schedule.catch_up_us()), 8ms)),
        slack(std::min<Duration>(Duration(schedule.slack_us()), 5ms)),
        lapse(std::min<Duration>(Duration(schedule.lapse_us()), 14ms)) {
    if (schedule.has_speed_limit_um_s()) um_s = schedule.speed_limit_um_s();
  }

  std::optional<double> um_s;
  double from_us = 0;  // As an age of the frame.
  Tick first_tick = 0;
  Duration catch_up{};  // Only in logs of format 1.
  Duration slack{};
  Duration lapse{};
};

// `step_at` gives the velocity of each of the plan's `count` steps.
template <typename StepAt>
struct Steps {
  std::size_t count;
  Duration each;
  StepAt step_at;

  // Whether one tick, which starts at that age, steers from `from` as the plan asks.
  [[nodiscard]] bool explain(const guard::Limits& limits, const Slowing& slowing, Tick tick,
                             Duration age, Velocity from, Velocity command) const {
    const Step step{kTickPeriod - (tick - 1 == slowing.first_tick ? slowing.catch_up : 0ms),
                    slowing.slack, tick == slowing.first_tick ? slowing.lapse : 0ms};
    const auto asks = [&](std::optional<Velocity> wanted) {
      return wanted && follows(limits, step, from, *wanted, command);
    };
    if (count == 0 || each <= 0us || age < 0us) return false;
    if (!slowing.um_s && limits.top == guard::Limits().top) {
      const auto nth = static_cast<std::size_t>(age / each);
      return nth < count && asks(step_at(nth));
    }
    // The robot rounds the end of a step down to a microsecond, each time that it slows it.
    const auto roundings = limits.top == guard::Limits().top ? count : 3 * count;
    return asks(slowed(limits.top, slowing, age - 1us)) ||
           asks(slowed(limits.top, slowing, age + Duration(roundings)));
  }

 private:
  // The top speeds hold from the frame's capture, and a speed limit applies to what they leave.
  [[nodiscard]] std::optional<Velocity> slowed(Velocity top, const Slowing& slowing,
                                               Duration age) const {
    const double um_s = slowing.um_s.value_or(guard::kNoSpeedLimit);
    if (um_s <= 0) return Velocity{};
    double ends_us = 0;
    for (std::size_t step = 0; step < count; ++step) {
      const Velocity wanted = step_at(step);
      const double speed = std::abs(1.0 * wanted.linear_um_s);
      const double for_top = std::max({1.0, speed / top.linear_um_s,
                                       std::abs(1.0 * wanted.angular_urad_s) / top.angular_urad_s});
      const double for_limit = std::max(1.0, speed / for_top / um_s);
      const double each_us = static_cast<double>(each.count()) * for_top;
      ends_us +=
          each_us + (for_limit - 1) * std::clamp(ends_us + each_us - slowing.from_us, 0.0, each_us);
      if (static_cast<double>(age.count()) < ends_us) {
        const double times = for_top * for_limit;
        return Velocity{static_cast<std::int32_t>(wanted.linear_um_s / times),
                        static_cast<std::int32_t>(wanted.angular_urad_s / times)};
      }
    }
    return std::nullopt;
  }
};

template <typename StepAt>
Steps(std::size_t, Duration, StepAt) -> Steps<StepAt>;

}  // namespace leash::audit
