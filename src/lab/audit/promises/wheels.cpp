#include "lab/audit/promises/wheels.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/time.h"
#include "lab/audit/promises/motion.h"

namespace leash::audit {
namespace {

Velocity fastest_of(Velocity a, Velocity b) {
  return {std::max(std::abs(a.linear_um_s), std::abs(b.linear_um_s)),
          std::max(std::abs(a.angular_urad_s), std::abs(b.angular_urad_s))};
}

}  // namespace

void WheelJudge::see(const records::Motor& row, Duration tick_start, Duration expires) {
  check_rates(row);
  if (limits_.base.is_keeper()) follow_stop(row, tick_start, expires);
  last_ = row;
}

void WheelJudge::follow_stop(const records::Motor& row, Duration tick_start, Duration expires) {
  if (row.source == records::Source::kPlan) {
    stop_ = {fastest_of(row.velocity, row.base_before), expires};
  } else if (stop_ && limits_.stop_within_um == 0) {
    if (joined(last_, row)) {
      stop_->held_back = std::max(stop_->held_back, row.at - tick_start);
      const int quarters = quarters_short(limits_, last_.velocity, row.velocity, 0ms);
      // A blend may happen to be as large as some quarters.
      if (tick_start > stop_->begins + kTickPeriod) stop_->begins += quarters * kTickPeriod / 4;
    } else if (last_.source == records::Source::kBrake) {
      stop_->begins += kTickPeriod;  // It kept to that step while it waited for the next.
    }
    check_brake(row, *stop_);
  }
}

void WheelJudge::note_renewal(const records::Motor& row, Duration valid_until) {
  const Duration begins = stop_ ? std::max(stop_->begins, valid_until) : valid_until;
  stop_ = {fastest_of(row.velocity, row.base_before), begins};
}

// A keeper's clock may be 1% off, and the record's times are whole microseconds.
void WheelJudge::check_rates(const records::Motor& row) {
  Duration time = row.at - last_.at;
  // A limiter steps at each look. A command's row comes before that, and the base's own may not.
  if (row.source == records::Source::kWatchdog) time += limits_.base.lag;
  if (reachable(limits_, last_.base_before, row.base_before, time * 101 / 100 + 5us)) return;
  verdict_.breach(kBounded, row.at,
                  fmt::format("{}: the wheels went from {} to {} in {:g} ms", place_of(robot_, row),
                              in_words(last_.base_before), in_words(row.base_before), to_ms(time)));
}

void WheelJudge::check_brake(const records::Motor& row, const Stop& stop) {
  const Duration braking = (row.at - stop.begins - stop.held_back) * 99 / 100 - 1ms;
  if (is_within_brake(limits_, stop.from, braking, row.base_before)) return;
  verdict_.breach(
      kStops, row.at,
      fmt::format("{}: {:g} ms after its lease, the wheels still turned at {}",
                  place_of(robot_, row), to_ms(row.at - stop.begins), in_words(row.base_before)));
  stop_.reset();
}

}  // namespace leash::audit
