#include "ops/shortage.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "ops/names.h"

namespace leash::ops {
namespace {

constexpr Duration kShortLasts = 10s;
constexpr double kFadesInS = 30;
constexpr double kLeftAt = 0.75;  // Of the threshold at which a level is reached.
// The fresh share of a fleet that is carried. Up to there, it rises in a line with the slots.
constexpr double kCarried = 0.9;

}  // namespace

void ShortageMeter::see(Instant now, RelayState& relay) {
  if (relay.short_of_slots()) short_until_ = now + kShortLasts;
  if (now > short_until_) return void(*this = {});
  relay.set_short_of_slots(true);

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
  const auto is_at = [&](Shortage::Level level, double from_s) {
    return level_ >= level ? s_per_metre > kLeftAt * from_s
                           : s_per_metre > from_s && longest_s > 2 * from_s;
  };
  const double aim_s = relay.max_wait_ms() / 1e3;
  if (is_at(Shortage::STARVING, kStarvedAfterAims * aim_s)) {
    level_ = Shortage::STARVING;
  } else {
    level_ = is_at(Shortage::OVER_AIM, aim_s) ? Shortage::OVER_AIM : Shortage::MILD;
  }
  Shortage& shortage = *relay.mutable_shortage();
  shortage.set_level(level_);
  shortage.set_s_per_metre(static_cast<float>(s_per_metre));
  shortage.set_slots_wanted(
      static_cast<float>(slot_seconds_ / seconds_ * kCarried * wanting_s_ / fresh_s_));
}

}  // namespace leash::ops
