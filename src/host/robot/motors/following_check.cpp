#include "host/robot/motors/following_check.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace leash::host {
namespace {

// Times the noise, this is the most that a burst of counts or a bump may add: 6 cm by default.
constexpr double kSlackS = 0.75;
// A burst or a bump is also over within this time. A slow stop is not, and is allowed only 1 cm.
constexpr Duration kLongestBurst = 190ms;
constexpr double kSteadySlackS = 0.125;
// A reading says little of the time before this.
constexpr Duration kLongestStep = 200ms;
// A robot that bounces off what blocked it says nothing of its brakes. No stop is timed for so
// long. A bounce goes no further than this times the noise: 16 cm by default.
constexpr Duration kBounceWithin = 2s;
constexpr double kBounceS = 2;
constexpr double kRounding = 1e-6;
constexpr Duration kHold = 3s;
constexpr Duration kLongestUnwatched = 1s;

// Under even retries, a base that is just so late would make each run during a later retry.
Duration hold_after(std::int64_t shortfalls) {
  return kHold + shortfalls * (shortfalls - 1) * 309ms % 1s;
}

}  // namespace

void FollowingCheck::Span::include(Velocity velocity) {
  for (const auto axis : kAxes) {
    low.*axis = std::min(low.*axis, velocity.*axis);
    high.*axis = std::max(high.*axis, velocity.*axis);
  }
}

double FollowingCheck::Step::most() const { return std::max(1.1 * high, 0.0); }

double FollowingCheck::Step::distance_over() const { return (speed - most() - noise) * seconds; }

// Counts that were held back for up to `lag` may come all at once.
double FollowingCheck::Step::slack(Duration lag) const {
  return noise * kSlackS + most() * to_seconds(lag);
}

bool FollowingCheck::Excess::add(const Step& step, Duration lag) {
  const double over = step.distance_over();
  if (sum == 0) since = step.at;
  sum = std::max(sum + over, 0.0);
  growing_since = over > 0 ? std::min(growing_since, step.at) : kNever;
  if (growing_since < step.at - kLongestBurst) return sum > step.noise * kSteadySlackS;
  return sum > step.slack(lag);
}

bool FollowingCheck::Shortfall::add(const Step& step) {
  if (sum == 0) *this = {.since = step.at};
  const double under = step.low / 2 - step.noise - step.speed;
  sum = step.low > 0 ? std::max(sum + under * step.seconds, 0.0) : 0;
  asked += step.low * step.seconds;
  return sum > 0 && asked > step.noise * kSlackS && step.at - since >= kLongestBurst - kTickPeriod;
}

void FollowingCheck::on_command(Instant sent, Velocity velocity, guard::Source source) {
  stops_.on_command(sent, velocity, source);
  sent_[next_] = {sent, velocity};
  next_ = (next_ + 1) % sent_.size();
  if (velocity == Velocity{}) return;
  driven_at_ = sent;
  if (unwatched_commands_) ++*unwatched_commands_;
}

void FollowingCheck::on_odometry(Instant arrived, Instant stamp, double linear_m_s,
                                 double angular_rad_s) {
  unwatched_commands_ = unwatched_commands_.value_or(0);
  const std::optional<Instant> admitted = gate_.admit(arrived, stamp, linear_m_s, angular_rad_s);
  if (!admitted) return;
  const Instant measured = *admitted;
  const std::optional<Span> span = commands_before(measured);
  if (!span) return;
  // A filter that was paused still holds the speeds from before, so its lag counts from its waking.
  if (measured - measured_at_.value_or(measured) > kLongestStep) {
    before_gap_ = last_told_;
    gap_shows_until_ = measured + tolerance_.lag;
  }
  Span told = last_told_ = *span;
  if (measured < gap_shows_until_) {
    told.include(before_gap_.low);
    told.include(before_gap_.high);
  }
  const std::array speeds{linear_m_s, angular_rad_s};
  const Steps steps = steps_of(measured, speeds, told);
  measured_at_ = measured;
  if (is_lone_leap(steps)) return;
  const Step& ahead = steps.front();
  const bool moves = ahead.low != 0 || ahead.high != 0 || std::abs(ahead.speed) > ahead.noise;
  const double metres = moves ? std::abs(ahead.speed) * ahead.seconds : 0;
  std::atomic_ref(measured_m_).store(measured_m().value_or(0) + metres);
  unwatched_commands_ = std::ranges::count_if(sent_, [&](const Sent& command) {
    return command.at > measured && command.velocity != Velocity{};
  });
  // Wheels that stood have no stop to time.
  if (blocked_at_ >= measured - kBounceWithin) stops_.forget_stop();
  stops_.on_odometry(measured, speeds);
  judge(steps, told.unbroken);
}

FollowingCheck::Steps FollowingCheck::steps_of(Instant measured, StopTimer::Speeds speeds,
                                               const Span& told) const {
  const Duration passed = measured - measured_at_.value_or(measured);
  Steps steps;
  for (std::size_t way = 0; way < steps.size(); ++way) {
    const auto axis = kAxes[way / 2];
    const double unit = way % 2 == 0 ? 1e-6 : -1e-6;
    const double one_end = told.low.*axis * unit;
    const double other_end = told.high.*axis * unit;
    steps[way] = {.at = measured,
                  .seconds = to_seconds(std::min(passed, kLongestStep)),
                  .speed = speeds[way / 2] * (way % 2 == 0 ? 1 : -1),
                  .low = std::min(one_end, other_end),
                  .high = std::max(one_end, other_end),
                  .noise = tolerance_.noise.*axis * 1e-6};
  }
  return steps;
}

// A counter that wraps gives one such reading, and a runaway gives a second.
bool FollowingCheck::is_lone_leap(const Steps& steps) {
  const auto leaps = [&](const Step& step) {
    return step.distance_over() > step.slack(tolerance_.lag);
  };
  const Instant at = steps.front().at;
  return std::ranges::any_of(steps, leaps) && std::exchange(leapt_at_, at) < at - kHold;
}

void FollowingCheck::judge(const Steps& steps, bool unbroken) {
  const Instant measured = steps.front().at;
  bool still = true;
  bool behind = false;
  for (std::size_t way = 0; way < steps.size(); ++way) {
    const Step& step = steps[way];
    behind |= shortfall_[way].add(step);
    rebounds_[way].net += step.speed * step.seconds;
    if (step.distance_over() > 0 && !may_be_moved_) {
      rebounds_[way].distance += (step.speed - step.most()) * step.seconds;
    }
    if (Excess& excess = excess_[way]; excess.add(step, tolerance_.lag)) {
      overran_ |= blames_the_base(excess.since, step, rebounds_[way]);
      // While there are no commands, the guard already waits for rest.
      if (unbroken) held_until_ = measured + kHold;
      excess.sum = 0;
    }
    if (step.low > 0 && step.speed > step.noise && !astray(measured)) has_followed_ = true;
    still &= step.speed <= step.noise;
  }
  if (behind && !astray(measured)) ++shortfalls_;
  if (behind) held_until_ = measured + hold_after(shortfalls_);
  if (still) still_at_ = measured;
  if (still && behind) {
    blocked_at_ = measured;
    if (std::exchange(has_followed_, false)) rebounds_ = {};
    for (Rebound& rebound : rebounds_) rebound = {.net = rebound.net, .crept = rebound.net};
  }
}

bool FollowingCheck::unwatched() const {
  return unwatched_commands_.value_or(0) >= kLongestUnwatched / kTickPeriod || stops_.is_blind();
}

bool FollowingCheck::take_overrun() { return std::exchange(overran_, false); }

bool FollowingCheck::blames_the_base(Instant since, const Step& step, const Rebound& rebound) {
  // A base that acts late seems blocked, and then makes its run. One short run may be a bump or a
  // bounce. But what really blocks a robot does so at the same place each time.
  const bool has_crept = rebound.crept > step.noise * kSlackS;
  if (blocked_at_ >= since - kHold)
    return has_crept || rebound.distance > step.noise * kBounceS + kRounding;
  if (has_crept && !has_followed_ && !may_be_moved_) return true;
  // A robot that is pushed while it stands says nothing of its brakes either.
  return driven_at_ > std::min(still_at_, since - tolerance_.lag - guard::kStopWithin);
}

// After a gap in the commands, the base may keep to the last for up to kStopWithin.
std::optional<FollowingCheck::Span> FollowingCheck::commands_before(Instant time) const {
  std::optional<Span> span;
  const auto include = [&](Velocity velocity) {
    if (!span) span = {velocity, velocity};
    span->include(velocity);
  };
  const Instant from = time - tolerance_.lag;
  bool unbroken = true;
  Instant later = time;
  for (std::size_t age = 1; age <= sent_.size() && later > from; ++age) {
    const auto& [at, velocity] = sent_[(next_ + sent_.size() - age) % sent_.size()];
    if (at > time) continue;
    unbroken &= at >= later - guard::kCommandLife;
    if (at > from - guard::kStopWithin) include(velocity);
    later = at;
  }
  // The reading is older than all that is remembered.
  if (later > from) return std::nullopt;
  if (!unbroken) include({});
  span->unbroken = unbroken;
  return span;
}

}  // namespace leash::host
