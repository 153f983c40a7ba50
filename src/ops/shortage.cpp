#include "ops/shortage.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace leash::ops {
namespace {

constexpr Duration kShortLasts = 10s;
constexpr double kFadesInS = 30;
// The fresh share of a fleet that is carried. Up to there, it rises in a line with the slots.
constexpr double kCarried = 0.9;

// Or none wants to move.
bool all_are_carried(const RelayState& relay) {
  double wanting = 0, fresh = 0;
  for (const RobotState& robot : relay.robots()) {
    if (waits_for_slot(robot)) return false;
    if (!wants_to_move(robot)) continue;
    wanting += robot.rates().wanting_share();
    fresh += robot.rates().fresh_share();
  }
  return fresh >= kCarried * wanting;
}

}  // namespace

void ShortageMeter::see(Instant now, RelayState& relay) {
  // The scheduler's own flag also rises when a robot that still drives asks for its next turn.
  const bool has_none = slots_of(relay).first == 0;
  if ((relay.short_of_slots() || has_none) && std::ranges::any_of(relay.robots(), waits_for_slot)) {
    short_until_ = now + kShortLasts;
  }
  relay.set_short_of_slots(now <= short_until_ && !all_are_carried(relay));
  if (now > short_until_) *this = {};
  if (!relay.short_of_slots()) return;

  const double step_s = seen_ == Instant::min() ? 1 : to_seconds(now - seen_);
  seen_ = now;
  for (double* sum : {&seconds_, &slot_seconds_, &wanting_s_, &fresh_s_, &metres_}) {
    *sum *= std::exp(-step_s / kFadesInS);
  }
  seconds_ += step_s;
  for (const ServerState& server : relay.servers()) {
    if (health_of(server) == 0) slot_seconds_ += step_s * server.lent();
  }
  double longest_s = 0;
  for (const RobotState& robot : relay.robots()) {
    if (!wants_to_move(robot) || robot.cause() > wire::NO_TURN) continue;
    wanting_s_ += step_s * robot.rates().wanting_share();
    fresh_s_ += step_s * robot.rates().fresh_share();
    metres_ += step_s * robot.rates().metres_per_s();
    longest_s = std::max(longest_s, robot.waited_ms() / 1e3);
  }
  if (fresh_s_ <= 0) return;

  // A fleet that has just set out is slow while it turns, so some robot must really have waited.
  const double s_per_metre = wanting_s_ / std::max(metres_, 1e-3);
  const auto is_at = [&](Hysteresis& level) {
    const double seconds = level.on() ? s_per_metre : std::min(s_per_metre, longest_s / 2);
    return level.update(seconds / (relay.max_wait_ms() / 1e3));
  };
  Shortage& shortage = *relay.mutable_shortage();
  if (is_at(over_aim_)) shortage.set_level(Shortage::OVER_AIM);
  if (is_at(starving_)) shortage.set_level(Shortage::STARVING);
  shortage.set_s_per_metre(static_cast<float>(s_per_metre));
  shortage.set_slots_wanted(
      static_cast<float>(slot_seconds_ / seconds_ * kCarried * wanting_s_ / fresh_s_));
}

}  // namespace leash::ops
