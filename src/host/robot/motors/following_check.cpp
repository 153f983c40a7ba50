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
// A robot that bounces off what blocked it says nothing of its brakes.
constexpr Duration kBounce = 2s;
constexpr Duration kHold = 3s;
constexpr Duration kLongestUnwatched = 1s;
// No base is this fast. A counter has wrapped, or the driver has divided by zero.
constexpr double kImpossibleMS = 20;
constexpr double kImpossibleRadS = 100;

}  // namespace

void FollowingCheck::Span::include(Velocity velocity) {
  for (const auto axis : kAxes) {
    low.*axis = std::min(low.*axis, velocity.*axis);
    high.*axis = std::max(high.*axis, velocity.*axis);
  }
}

bool FollowingCheck::Excess::add(const Step& step, Duration lag) {
  const double most = std::max(1.1 * step.high, 0.0);
  const double over = step.speed - most - step.noise;
  if (sum == 0) since = step.at;
  sum = std::max(sum + over * step.seconds, 0.0);
  growing_since = over > 0 ? std::min(growing_since, step.at) : kNever;
  if (growing_since < step.at - kLongestBurst) return sum > step.noise * kSteadySlackS;
  // Counts that were held back for up to `lag` may come all at once.
  return sum > step.noise * kSlackS + most * to_seconds(lag);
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

void FollowingCheck::on_odometry(Instant measured, double linear_m_s, double angular_rad_s) {
  unwatched_commands_ = unwatched_commands_.value_or(0);
  const bool possible =
      std::abs(linear_m_s) < kImpossibleMS && std::abs(angular_rad_s) < kImpossibleRadS;
  const std::optional<Span> span = commands_before(measured);
  if (!possible || !span || measured <= measured_at_) return;
  const Duration passed = measured - measured_at_.value_or(measured);
  measured_at_ = measured;
  unwatched_commands_ = std::ranges::count_if(sent_, [&](const Sent& command) {
    return command.at > measured && command.velocity != Velocity{};
  });
  // A filter that was paused still holds the speeds from before, so its lag counts from its waking.
  if (passed > kLongestStep) {
    before_gap_ = last_told_;
    gap_shows_until_ = measured + tolerance_.lag;
  }
  Span told = last_told_ = *span;
  if (measured < gap_shows_until_) {
    told.include(before_gap_.low);
    told.include(before_gap_.high);
  }
  const std::array speeds{linear_m_s, angular_rad_s};
  // What moves a robot that has just been blocked says nothing of its brakes.
  if (blocked_at_ < measured - kBounce) stops_.on_odometry(measured, speeds);
  bool still = true;
  bool behind = false;
  for (std::size_t way = 0; way < excess_.size(); ++way) {
    const auto axis = kAxes[way / 2];
    const double unit = way % 2 == 0 ? 1e-6 : -1e-6;
    const double one_end = told.low.*axis * unit;
    const double other_end = told.high.*axis * unit;
    const Step step{.at = measured,
                    .seconds = to_seconds(std::min(passed, kLongestStep)),
                    .speed = speeds[way / 2] * (way % 2 == 0 ? 1 : -1),
                    .low = std::min(one_end, other_end),
                    .high = std::max(one_end, other_end),
                    .noise = tolerance_.noise.*axis * 1e-6};
    behind |= shortfall_[way].add(step);
    if (Excess& excess = excess_[way]; excess.add(step, tolerance_.lag)) {
      overran_ |= blames_the_base(excess.since);
      // While there are no commands, the guard already waits for rest.
      if (told.unbroken) held_until_ = measured + kHold;
      excess.sum = 0;
    }
    still &= step.speed <= step.noise;
  }
  if (behind) held_until_ = measured + kHold;
  if (still) still_at_ = measured;
  if (still && behind) blocked_at_ = measured;
}

bool FollowingCheck::unwatched() const {
  return unwatched_commands_.value_or(0) >= kLongestUnwatched / kTickPeriod;
}

bool FollowingCheck::take_overrun() { return std::exchange(overran_, false); }

// A robot that is pushed while it stands says nothing of its brakes either.
bool FollowingCheck::blames_the_base(Instant since) const {
  const bool driven = driven_at_ > std::min(still_at_, since - tolerance_.lag - guard::kStopWithin);
  return driven && blocked_at_ < since - kBounce;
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
