#include "host/robot/motors/stop_timer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/time.h"

namespace leash::host {
namespace {

constexpr guard::TickGrid kPeriods{};
// A speed is the mean of this many periods on each side too, so that coarse counts even out.
constexpr Tick kSmoothing = 2;
// Readings that are far apart show a fall from this many periods before it began.
constexpr Tick kBefore = 6;
// Counts may be held back for nearly this long, so a shorter rest is not believed.
constexpr Tick kQuiet = 7;
// One lost reading at 10 Hz is bridged, give or take some jitter. That can draw a fall out.
constexpr Duration kLeastBridge = 150ms;
constexpr Duration kLongestOdometryGap = 230ms;
constexpr Duration kBridgeDoubt = 30ms;
// Longer gaps may hide this many stops. The robot then halts until there has been none for a while.
constexpr int kMostHidden = 2;
constexpr Tick kUnbrokenFor = 2 * kTicksPerSecond;
// Times the noise, this is the least speed whose fall can be timed.
constexpr double kTimedFrom = 3;
// Below this many, a filter can blur a short lease into the stop before it, so one stop is no
// proof.
constexpr double kProvenFrom = 4.5;
constexpr double kHigh = 0.8;
constexpr double kLow = 0.2;
// Rough odometry gets the benefit of this much doubt, times its roughness.
constexpr double kDoubtS = 0.8;
constexpr double kLeastDoubtS = 0.02;  // No stop is timed to better than a period.
// One stop that is late by more halts the robot, and so do several that add up to more.
constexpr Duration kMostExcess = 60ms;
// A stop that only the doubt excuses adds up to this much, so 13 of them halt the robot too.
constexpr Duration kDoubtfulExcess = kMostExcess / 12;

}  // namespace

void StopTimer::on_command(Instant sent, Velocity velocity, guard::Source source) {
  if (source == guard::Source::kPlan) {
    if (stop_) stop_->resumed = std::min(stop_->resumed, sent);
    next_stop_ = {sent + kTickPeriod, velocity};
  } else if (next_stop_) {
    stop_ = std::exchange(next_stop_, std::nullopt);
    // A zero after a silence shows that the base was left to stop by itself.
    if (source == guard::Source::kBrake) stop_->lease_end = sent;
  }
  const Tick tick = kPeriods.tick_at(sent);
  const Tick before = std::exchange(told_until_, tick);
  if (stop_ && tick - before > kBefore) stop_->froze = true;
  const Velocity held = told_[before % std::ssize(told_)];
  for (Tick idle = std::max(before, tick - std::ssize(told_)); idle < tick; ++idle) {
    told_[idle % std::ssize(told_)] = held;
  }
  told_[tick % std::ssize(told_)] = velocity;
}

void StopTimer::on_odometry(Instant measured, Speeds speeds) {
  const Tick before = known_until_;
  extend(measured, speeds);
  blind_ &= known_until_ - known_from_ < kUnbrokenFor;
  if (!stop_ || known_until_ == before) return;
  const Stop stop = *stop_;
  const Tick last = kPeriods.tick_at(std::min(measured, stop.resumed)) - kSmoothing - 1;
  const bool is_known = kPeriods.tick_at(stop.lease_end) - kBefore >= earliest();
  if (!is_known) note_hidden(stop);
  if (!is_known || measured >= stop.resumed) stop_.reset();
  // A lagging speed may yet rise.
  if (is_known && kPeriods.start_of(last) >= stop.lease_end + tolerance_.lag) time(stop, last);
}

std::optional<robot::TimedStop> StopTimer::take_stop() {
  return std::exchange(timed_, std::nullopt);
}

bool StopTimer::take_alarm() { return std::exchange(alarm_, false); }

// The speeds change evenly from one reading to the next.
void StopTimer::extend(Instant measured, Speeds speeds) {
  const std::optional<Instant> last = std::exchange(measured_at_, measured);
  const Speeds from = std::exchange(speeds_, speeds);
  const Tick until = std::exchange(known_until_, kPeriods.tick_at(measured));
  if (!last || measured - *last > kLongestOdometryGap) {
    known_from_ = known_until_ + 1;
    return;
  }
  if (measured - *last > kLeastBridge) bridged_until_ = measured;
  const auto covered_at = [&](Instant time) {
    const double seconds = to_seconds(time - *last);
    const double part = seconds / to_seconds(measured - *last);
    Speeds covered = covered_;
    for (std::size_t axis = 0; axis < covered.size(); ++axis) {
      covered[axis] += (from[axis] + (speeds[axis] - from[axis]) * part / 2) * seconds;
    }
    return covered;
  };
  for (Tick tick = until + 1; tick <= known_until_; ++tick) {
    covered_by_[tick % kRemembered] = covered_at(kPeriods.start_of(tick));
  }
  covered_ = covered_at(measured);
}

void StopTimer::note_hidden(const Stop& stop) {
  const auto is_fast = [&](auto axis) {
    return std::abs(stop.told.*axis) >= kTimedFrom * (tolerance_.noise.*axis);
  };
  if (!stop.froze && std::ranges::any_of(kAxes, is_fast)) blind_ = ++hidden_ > kMostHidden;
}

// The first period whose speed is known.
Tick StopTimer::earliest() const {
  return std::max(known_from_, known_until_ - kRemembered + 1) + kSmoothing;
}

double StopTimer::speed_in(Tick tick, std::size_t axis) const {
  const double distance = covered_by_[(tick + kSmoothing + 1) % kRemembered][axis] -
                          covered_by_[(tick - kSmoothing) % kRemembered][axis];
  return distance / to_seconds((2 * kSmoothing + 1) * kTickPeriod);
}

// Smoothed as the speeds are.
double StopTimer::told_in(Tick tick, std::size_t axis) const {
  double sum = 0;
  for (Tick each = tick - kSmoothing; each <= tick + kSmoothing; ++each) {
    sum += told_[std::clamp<Tick>(each, 0, told_until_) % std::ssize(told_)].*kAxes[axis];
  }
  return 1e-6 * sum / (2 * kSmoothing + 1);
}

// How far the speeds of the second before that period bent where the commands did not, as a share
// of them, or of the stop's `peak` if that is less. It is 1 if they cannot tell. Odometry shows the
// commands' bends later and flatter, so the delay and the share that explain most are sought.
// The base is taken to follow its commands at `per_s2` at most.
double StopTimer::roughness_before(Tick end, std::size_t axis, double peak, double per_s2) const {
  constexpr Tick kApart = 2 * kSmoothing + 1;
  constexpr std::array kShares{0.0, 0.25, 0.5, 0.75, 1.0};
  const auto bend = [&](auto speed, Tick tick) {
    return speed(tick) - 2 * speed(tick - kApart) + speed(tick - 2 * kApart);
  };
  std::array<double, kRemembered> followed{};
  const Tick oldest = end + kSmoothing - kRemembered;
  const double step = per_s2 * to_seconds(kTickPeriod);
  for (Tick i = 0; i < kRemembered; ++i) {
    const Tick tick = std::clamp<Tick>(oldest + i, 0, told_until_);
    const double told = 1e-6 * (told_[tick % std::ssize(told_)].*kAxes[axis]);
    followed[i] = i == 0 ? told : std::clamp(told, followed[i - 1] - step, followed[i - 1] + step);
  }
  const auto measured = [&](Tick tick) { return speed_in(tick, axis); };
  const auto expected = [&](Tick tick) {
    const auto* from = &followed[tick - kSmoothing - oldest];
    return std::reduce(from, from + kApart) / kApart;
  };
  const Tick first = std::max(end - kTicksPerSecond, earliest() + 2 * kApart);
  double sum = 0;
  for (Tick tick = first; tick < end; ++tick) {
    sum += std::min(std::abs(speed_in(tick - kApart, axis)), peak);
  }
  double least = sum;
  for (Tick delay = 0; delay <= tolerance_.lag / kTickPeriod; ++delay) {
    std::array<double, kShares.size()> strayed{};
    for (Tick tick = first; tick < end; ++tick) {
      const double shown = bend(measured, tick);
      const double told = bend(expected, tick - delay);
      for (std::size_t i = 0; i < kShares.size(); ++i) {
        strayed[i] += std::abs(shown - kShares[i] * told);
      }
    }
    least = std::min(least, std::ranges::min(strayed));
  }
  return least < sum ? least / sum : 1;
}

Duration StopTimer::doubt_of(std::size_t axis, const Stop& stop, double peak,
                             double braking_s) const {
  const Tick first = kPeriods.tick_at(stop.lease_end) - kSmoothing;
  const double told = 1e-6 * std::abs(stop.told.*kAxes[axis]);
  const double earlier = std::abs(told_in(first - tolerance_.lag / kTickPeriod, axis));
  // A filter runs the plan's own slowing into the stop.
  const double slowed = 1 - told / std::max(earlier, told);
  // A weak brake rounds off the commands' bends, and that is no noise.
  const double roughness =
      std::min(roughness_before(first, axis, peak, HUGE_VAL),
               roughness_before(first, axis, peak, peak / std::max(braking_s, kLeastDoubtS)));
  const double rough_s = std::max(kDoubtS * roughness, kLeastDoubtS);
  return from_seconds(rough_s + slowed * to_seconds(tolerance_.lag)) +
         (bridged_until_ > stop.lease_end ? kBridgeDoubt : 0ms);
}

// Nothing while the axis still moves.
std::optional<StopTimer::Fall> StopTimer::fall_of(std::size_t axis, const Stop& stop,
                                                  Tick last) const {
  // Lagging odometry still shows what the plan did before the stop: a higher speed, or the other
  // way. Only the fall from the plan's last command is the base's doing.
  const double told = 1e-6 * (stop.told.*kAxes[axis]);
  const auto onward = [&](Tick tick) { return std::copysign(1, told) * speed_in(tick, axis); };
  const Tick first = kPeriods.tick_at(stop.lease_end) - kSmoothing;
  double peak = 0;
  for (Tick tick = first; tick <= last; ++tick) peak = std::max(peak, onward(tick));
  if (peak == onward(first)) peak = std::max(peak, onward(first + kSmoothing - kBefore));
  peak = std::min(peak, std::abs(told));
  if (peak < kTimedFrom * 1e-6 * (tolerance_.noise.*kAxes[axis])) return Fall{};

  const auto last_above = [&](double share) {
    Tick tick = last;
    while (onward(tick) <= share * peak) --tick;
    return tick;
  };
  if (last_above(kLow) > last - kQuiet) return std::nullopt;
  const auto falls_to = [&](double share) {
    const Tick tick = last_above(share);
    const double above = onward(tick);
    const double part = (above - share * peak) / (above - onward(tick + 1));
    return to_seconds(kPeriods.start_of(tick) - stop.lease_end) +
           (0.5 + part) * to_seconds(kTickPeriod);
  };
  // A stray count or a noisy tail tilts the line too, but adds little to the distance.
  double distance = 0;
  for (Tick tick = last_above(kHigh) + 1; tick <= last; ++tick) {
    distance += onward(tick) * to_seconds(kTickPeriod);
  }
  const double braking_s = std::min((falls_to(kLow) - falls_to(kHigh)) / (kHigh - kLow),
                                    2 * distance / (kHigh * kHigh * peak));
  const double took_s = std::max(falls_to(kHigh) + kHigh * braking_s, 0.0);
  return Fall{peak, from_seconds(took_s), from_seconds(std::min(braking_s, took_s)),
              doubt_of(axis, stop, peak, braking_s)};
}

void StopTimer::time(const Stop& begun, Tick last) {
  robot::TimedStop stop{.lease_end = begun.lease_end};
  Duration excess{};
  for (std::size_t axis = 0; axis < kAxes.size(); ++axis) {
    const std::optional<Fall> fall = fall_of(axis, begun, last);
    if (!fall) return;
    stop.from.*kAxes[axis] = static_cast<std::int32_t>(fall->from * 1e6);
    stop.took = std::max(stop.took, fall->took);
    stop.braking = std::max(stop.braking, fall->braking);
    // Odometry may put the whole stop off by its lag. A filter with that lag draws the fall out by
    // half as much.
    const Duration least =
        std::max(fall->took - tolerance_.lag, fall->braking - tolerance_.lag / 2);
    const Duration seems_over = least - guard::kStopWithin;
    const Duration over = std::max(seems_over - fall->doubt, std::min(seems_over, kDoubtfulExcess));
    stop.too_slow |= seems_over > fall->doubt;
    const bool is_proof = stop.from.*kAxes[axis] >= kProvenFrom * (tolerance_.noise.*kAxes[axis]);
    excess = std::max(excess, is_proof ? over : std::min(over, kMostExcess));
  }
  stop_.reset();
  if (stop.from == Velocity{}) return;
  hidden_ = 0;
  timed_ = stop;
  judge(stop, excess);
}

void StopTimer::judge(const robot::TimedStop& stop, Duration excess) {
  if (excess > 0ms) {
    excess_ += excess;
    excess_from_ = stop.from;
    if (excess_ <= kMostExcess) return;
    alarm_ = true;
  }
  // A loaded base still stops in time from a low speed, so that clears it of nothing.
  const auto is_as_fast = [&](auto axis) {
    return excess_from_.*axis > 0 && stop.from.*axis >= kHigh * (excess_from_.*axis);
  };
  if (std::ranges::any_of(kAxes, is_as_fast)) excess_ = 0ms;
}

}  // namespace leash::host
