#include "relay/scheduler/trials.h"

#include <algorithm>

#include "base/time.h"
#include "relay/plans/request.h"

namespace leash::relay {
namespace {

constexpr Duration kShortestTrialPeriod = 250ms;
constexpr Duration kTrialSlack = kShortestTrialPeriod / 2;
// The frames of robots that can be served make better probes, so they have this long to come.
constexpr Duration kProbeLeftFor = 1s;

// Whether a trial on the tier would take a slot that others need.
bool trial_costs(const RobotLink& robot, const Tier& tier) {
  if (tier.is_short) return true;
  if (tier.needed == 0 && tier.lent() >= tier.slots()) return false;
  const double overran_s = to_seconds(robot.standing.versions.of(tier.version).overran);
  if (overran_s > 0 && tier.lent() - tier.needed < 1 + 2 * overran_s) return true;
  // Trials come at random, so they must fit with room to spare.
  if (tier.needed > 0 && tier.lent() - tier.needed < 2 * tier.trials) return true;
  // One that has driven before may well do so again, so it backs off only while others wait.
  return tier.booking.room < (robot.standing.trust.proven() ? -1 : 1) &&
         tier.lent() - tier.needed < 2;
}

// A bit for each of its tiers on which a trial costs.
std::uint64_t dear_tiers(const RobotLink& robot, const Pool& pool) {
  std::uint64_t dear = 0;
  for (const Option& option : robot.prospect.options) {
    const Tier* tier = pool.tier(option.tier);
    if (tier != nullptr && trial_costs(robot, *tier)) dear |= tier->bit();
  }
  return dear;
}

// The tiers that a trial may go to now. Those that were wrong wait until the rest have been too.
std::uint64_t take_trial_tiers(Instant now, RobotLink& robot, const Pool& pool) {
  Trust& trust = robot.standing.trust;
  const std::uint64_t dear = dear_tiers(robot, pool);
  std::uint64_t tiers = robot.prospect.tiers & ~dear;
  if (now + kTrialSlack >= trust.tried + trust.trial_gap(dear != 0)) {
    trust.tried = now;
    trust.add_trial(dear != 0);
    if (dear != 0) tiers = dear;
    trust.trial_owed = dear != 0;
  } else if (trust.trial_owed) {
    tiers |= dear;
  } else if (dear == 0) {
    return 0;
  }
  std::uint64_t& wrong = robot.standing.wrong_tiers;
  if ((tiers & ~wrong) == 0) wrong &= ~tiers;
  return tiers & ~wrong;
}

// A version that fails only some robots is never probed, so each of them must try it.
ServerLink* take_shunned(Instant now, RobotLink& robot, Pool& pool) {
  if (robot.prospect.shunned == 0) return nullptr;
  for (Tier& tier : pool.tiers()) {
    if ((robot.prospect.shunned & tier.bit()) == 0 || tier.idle() == 0) continue;
    if (from_seconds(tier.answer_s(1)) > robot.deadline(now, robot.held.window) - now) continue;
    const bool costs = trial_costs(robot, tier);
    Trust& trust = robot.standing.versions[tier.version].trust;
    if (now + kTrialSlack < trust.tried + trust.trial_gap(costs)) continue;
    trust.tried = now;
    trust.add_trial(costs);
    return tier.idle_server(now);
  }
  return nullptr;
}

}  // namespace

// Even a robot that is too late for every server sends a frame, to show that it no longer is.
Instant next_trial(Instant now, const RobotLink& robot, const Pool& pool) {
  if (pool.probes.wants_frames(now)) return robot.tried + kShortestTrialPeriod;
  const Trust& trust = robot.standing.trust;
  const Instant usual = robot.tried + trust.trial_gap(false);
  const Instant dear = trust.tried + trust.trial_gap(true);
  return dear > robot.tried + kTrialSlack ? std::min(usual, dear) : usual;
}

void count_trials(const RobotLink& robot, Pool& pool) {
  for (const Option& option : robot.prospect.options) {
    if (Tier* tier = pool.tier(option.tier)) tier->trials += tier->call_s(1);
  }
}

bool try_unasked(Instant now, RobotLink& robot, Pool& pool, Counts& counts) {
  if (robot.servable()) {
    // It may only seem to crawl, by a pace that its servers no longer have.
    pool.probes.wants_frames(now) || robot.shuns_pin() || robot.would_crawl()
        ? probe(now, robot, pool, counts)
        : counts.add(Event::kFrameShed);
    return false;
  }
  if (now + kTrialSlack < next_trial(now, robot, pool)) {
    counts.add(Event::kFrameShed);
    return false;
  }
  robot.tried = now;
  probe(now, robot, pool, counts);
  robot.held.trial_tiers = take_trial_tiers(now, robot, pool);
  return robot.held.trial_tiers != 0;
}

// A probe is a copy of a frame that another server has too, so no robot depends on it.
void probe(Instant now, RobotLink& robot, Pool& pool, Counts& counts) {
  // A robot must also try the version that it is not on, or those servers would never be used.
  const bool needs_fallback = !robot.servable() || robot.would_crawl() || robot.pin().failing();
  const bool waits = !robot.servable() && robot.prospect.version.empty() && !pool.probes.stranded();
  ServerLink* server = pool.probes.take(now, [&](const ServerLink& due) {
    if (waits && due.due_for_probe > now - kProbeLeftFor) return false;
    return robot.prefers(due.model_version()) ||
           (needs_fallback && due.model_version() == robot.profile().fallback_version());
  });
  if (server == nullptr) server = take_shunned(now, robot, pool);
  if (server == nullptr) return;
  send_request(now, *server, robot, {.call = server->begin_call(), .probe = true});
  if (server->tier != nullptr) server->tier->file(*server);
  counts.add(Event::kProbed);
}

}  // namespace leash::relay
