#include "host/robot/tracker.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace leash::host {
namespace {

constexpr Duration kPointsApart = 90ms;  // So that all of a jittery 10 Hz is kept.
constexpr Duration kPointsApartAtRest = 5s;
constexpr Duration kPointWaits = 500ms;
constexpr Duration kOldestPoint = 1s;
constexpr std::size_t kMostPointsWaiting = 64;

}  // namespace

void Tracker::add_pose(Instant now, Instant measured, std::span<const float> state) {
  const std::lock_guard lock(mutex_);
  if (state.size() >= 3) add(now, poses_, {measured, {state[0], state[1], state[2]}}, false);
}

void Tracker::add_odometry(Instant now, Instant measured, double linear_m_s, double angular_rad_s) {
  const std::lock_guard lock(mutex_);
  const std::optional<Instant> admitted = gate_.admit(now, measured, linear_m_s, angular_rad_s);
  if (!admitted) return;
  const Values speeds{static_cast<float>(linear_m_s), static_cast<float>(angular_rad_s), 0};
  add(now, speeds_, {*admitted, speeds},
      std::abs(speeds[0]) > speeds_.noise[0] || std::abs(speeds[1]) > speeds_.noise[1]);
}

void Tracker::add(Instant now, Series& series, Point point, bool moves) {
  if (point.measured > now || point.measured < now - kOldestPoint) return;
  for (std::size_t i = 0; i < point.values.size(); ++i) {
    if (!std::isfinite(point.values[i])) return;
    moves |= std::abs(point.values[i] - series.last.values[i]) > series.noise[i];
  }
  if (point.measured < series.last.measured + (moves ? kPointsApart : kPointsApartAtRest) ||
      series.waiting.size() == kMostPointsWaiting) {
    return;
  }
  series.last = series.waiting.emplace_back(point);
  due_ = std::min(due_, now + kPointWaits);
  moved_ |= moves;
}

void Tracker::hand_over(Instant now, robot::Pilot& pilot, bool at_once) {
  const std::lock_guard lock(mutex_);
  if (due_ == kNever || (now < due_ && !at_once)) return;
  due_ = kNever;
  const guard::TickGrid grid = pilot.settings().grid;
  const Instant tick = grid.start_of(std::max<Tick>(grid.tick_at(now), 0));
  const auto ms_of = [&](Instant time) { return static_cast<std::int32_t>((time - tick) / 1ms); };
  log::Track track;
  for (const auto& [measured, pose] : std::exchange(poses_.waiting, {})) {
    track.add_pose_ms(ms_of(measured));
    track.mutable_poses()->Add(pose.begin(), pose.end());
  }
  for (const auto& [measured, speeds] : std::exchange(speeds_.waiting, {})) {
    track.add_speed_ms(ms_of(measured));
    track.mutable_speeds()->Add(speeds.begin(), speeds.begin() + 2);
  }
  pilot.note_track(now, std::move(track), std::exchange(moved_, false));
}

}  // namespace leash::host
