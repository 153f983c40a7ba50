#include "host/robot/following_check.h"

#include <algorithm>
#include <cstdint>

namespace leash::host {
namespace {

// A spike or a bump is shorter than both of these.
constexpr int kReadingsAstray = 3;
constexpr Duration kTimeAstray = 50ms;
// A base that is blocked, pushed or deaf is tried again, from rest, after this long.
constexpr Duration kHold = 3s;

enum class Deviation : std::uint8_t { kNone, kSlow, kFast };

Deviation mismatch_of(std::int64_t measured, std::int64_t low, std::int64_t high,
                      std::int64_t noise) {
  const auto most = [](std::int64_t told) { return std::max<std::int64_t>(told + told / 10, 0); };
  if (measured > most(high) + noise || -measured > most(-low) + noise) return Deviation::kFast;
  const bool slow =
      (low > 0 && measured < low / 2 - noise) || (high < 0 && measured > high / 2 + noise);
  return slow ? Deviation::kSlow : Deviation::kNone;
}

}  // namespace

void FollowingCheck::on_command(Instant sent, Velocity velocity) {
  sent_[next_] = {sent, velocity};
  next_ = (next_ + 1) % sent_.size();
  if (velocity != Velocity{}) driven_at_ = sent;
}

void FollowingCheck::on_odometry(Instant measured, Velocity velocity) {
  const std::optional<Span> told = commands_before(measured);
  const auto on = [&](std::int32_t Velocity::*axis) {
    return mismatch_of(velocity.*axis, told->low.*axis, told->high.*axis, tolerance_.noise.*axis);
  };
  const Deviation mismatch =
      told ? std::max(on(&Velocity::linear_um_s), on(&Velocity::angular_urad_s)) : Deviation::kNone;
  if (mismatch == Deviation::kNone) {
    readings_astray_ = 0;
    return;
  }
  if (readings_astray_ == 0) astray_since_ = measured;
  readings_astray_ = std::min(readings_astray_ + 1, kReadingsAstray);
  if (readings_astray_ < kReadingsAstray || measured - astray_since_ < kTimeAstray) return;
  held_until_ = measured + kHold;
  // A robot that is pushed while it stands says nothing of its brakes.
  overran_ |=
      mismatch == Deviation::kFast && driven_at_ > measured - tolerance_.lag - guard::kStopWithin;
}

std::optional<log::Hindrance::Reason> FollowingCheck::fault(Instant now) const {
  if (overran_) return log::Hindrance::BASE_OVERRAN;
  if (now < held_until_) return log::Hindrance::BASE_ASTRAY;
  return std::nullopt;
}

// Absent if commands had a gap then: the base was braking by itself, and the guard waits for rest.
std::optional<FollowingCheck::Span> FollowingCheck::commands_before(Instant time) const {
  std::optional<Span> span;
  Instant later = time;
  for (std::size_t age = 1; age <= sent_.size(); ++age) {
    const auto& [at, velocity] = sent_[(next_ + sent_.size() - age) % sent_.size()];
    if (at > time) continue;
    if (at < later - guard::kCommandLife) break;
    later = at;
    if (!span) span = {velocity, velocity};
    for (const auto axis : {&Velocity::linear_um_s, &Velocity::angular_urad_s}) {
      span->low.*axis = std::min(span->low.*axis, velocity.*axis);
      span->high.*axis = std::max(span->high.*axis, velocity.*axis);
    }
    if (at <= time - tolerance_.lag) return span;
  }
  return std::nullopt;
}

}  // namespace leash::host
