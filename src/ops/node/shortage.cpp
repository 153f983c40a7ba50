#include "ops/node/shortage.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace leash::ops {
namespace {

constexpr Duration kShortLasts = 10s;
// Turns went on for up to 14 s: journal/bugs/ample-pool-called-short.md.
constexpr Duration kSlowSpellIsFeltFor = 20s;
// A briefer shortage may be the start of the spell, before any server was benched.
constexpr double kWasShortAfterS = 4;
constexpr double kFadesInS = 30;
// The fresh share of a fleet that is carried. Up to there, it rises in a line with the slots.
constexpr double kCarried = 0.9;

// Or none wants to move.
bool all_are_carried(const RelayState& relay) {
  double wanting = 0, fresh = 0;
  for (const RobotState& robot : relay.robots()) {
    if (waits_for_slot(robot)) return false;
    if (!wants_to_move(robot) || robot.has_full_cell()) continue;
    wanting += robot.rates().wanting_share();
    fresh += robot.rates().fresh_share();
  }
  return fresh >= kCarried * wanting;
}

}  // namespace

bool ShortageMeter::slow_spell_explains_turns(Instant now, Instant half_were_slow,
                                              const RelayState& relay) {
  if (half_were_slow > spell_.felt_until)
    spell_ = {.began = half_were_slow, .was_short = sums_.seconds >= kWasShortAfterS};
  spell_.felt_until = half_were_slow + kSlowSpellIsFeltFor;
  const auto slow = std::ranges::count(relay.servers(), kSlow,
                                       [](const ServerState& server) { return health_of(server); });
  // Servers that stay slow leave a smaller pool, which may well be short.
  const bool is_lasting =
      2 * slow >= relay.servers_size() && now > spell_.began + kSlowSpellIsFeltFor;
  if (is_lasting && slow < relay.servers_size()) return false;
  return now <= spell_.felt_until && !spell_.was_short;
}

void ShortageMeter::see(Instant now, Instant half_were_slow, RelayState& relay) {
  // The scheduler's own flag also rises when a robot that still drives asks for its next turn.
  const bool has_none = slots_of(relay).first == 0;
  if ((relay.short_of_slots() || has_none) && std::ranges::any_of(relay.robots(), waits_for_slot)) {
    short_until_ = turns_until_ = now + kShortLasts;
  }
  if (slow_spell_explains_turns(now, half_were_slow, relay)) short_until_ = Instant::min();
  const bool take_turns = now <= turns_until_ && !all_are_carried(relay);
  relay.set_short_of_slots(take_turns && now <= short_until_);
  relay.set_turns_follow_slow_spell(take_turns && now > short_until_);
  if (now > short_until_) sums_ = {};
  if (!relay.short_of_slots()) return;

  const double step_s = sums_.seen == Instant::min() ? 1 : to_seconds(now - sums_.seen);
  sums_.seen = now;
  for (double* sum :
       {&sums_.seconds, &sums_.slot_seconds, &sums_.wanting_s, &sums_.fresh_s, &sums_.metres}) {
    *sum *= std::exp(-step_s / kFadesInS);
  }
  sums_.seconds += step_s;
  for (const ServerState& server : relay.servers()) {
    if (health_of(server) == 0) sums_.slot_seconds += step_s * lent_by(server);
  }
  double longest_s = 0;
  const std::set<std::string> stood = std::exchange(sums_.told_to_stand, {});
  for (const RobotState& robot : relay.robots()) {
    if (!wants_to_move(robot) || robot.cause() > wire::NO_TURN || robot.has_full_cell()) continue;
    if (robot.rates().metres_per_s() == 0 &&
        (robot.rates().fresh_share() > 0 || stood.contains(robot.name()))) {
      sums_.told_to_stand.insert(robot.name());
      continue;
    }
    sums_.wanting_s += step_s * robot.rates().wanting_share();
    sums_.fresh_s += step_s * robot.rates().fresh_share();
    sums_.metres += step_s * robot.rates().metres_per_s();
    longest_s = std::max(longest_s, robot.waited_ms() / 1e3);
  }
  if (sums_.fresh_s <= 0) return;

  // A fleet that has just set out is slow while it turns, so some robot must really have waited.
  const double s_per_metre = sums_.wanting_s / std::max(sums_.metres, 1e-3);
  const auto is_at = [&](Hysteresis& level) {
    const double seconds = level.on() ? s_per_metre : std::min(s_per_metre, longest_s / 2);
    return level.update(seconds / (relay.max_wait_ms() / 1e3));
  };
  Shortage& shortage = *relay.mutable_shortage();
  if (is_at(sums_.over_aim)) shortage.set_level(Shortage::OVER_AIM);
  if (is_at(sums_.starving)) shortage.set_level(Shortage::STARVING);
  shortage.set_s_per_metre(static_cast<float>(s_per_metre));
  shortage.set_slots_wanted(static_cast<float>(sums_.slot_seconds / sums_.seconds * kCarried *
                                               sums_.wanting_s / sums_.fresh_s));
}

}  // namespace leash::ops
