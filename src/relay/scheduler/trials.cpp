#include "relay/scheduler/trials.h"

#include <algorithm>
#include <ranges>

#include "base/time.h"
#include "relay/plans/request.h"
#include "relay/scheduler/media/airtime.h"

namespace leash::relay {
namespace {

constexpr Duration kUsualTrialPeriod = 1s;
constexpr Duration kShortestTrialPeriod = 250ms;
constexpr Duration kLongestTrialPeriod = 10s;
constexpr Duration kTrialSlack = kShortestTrialPeriod / 2;
// The frames of robots that can be served make better probes, so they have this long to come.
constexpr Duration kProbeLeftFor = 1s;
// Of one frame. While most servers are out, few robots have turns, and so few frames come.
constexpr int kMostCopies = 3;
constexpr double kUnsuitedTrialCosts = 3;  // Calls: its own, and what a braked robot then needs.

// On a full tier a trial costs more than its slot time: the frame that it holds up brakes a robot.
// That is seldom worth it for a robot whose limits no plan has ever kept.
bool is_unsuited(const RobotLink& robot, const Tier& tier) {
  return !robot.standing.proven &&
         robot.standing.versions.of(tier.version).breaker.cause() == wire::OVER_LIMITS;
}

Duration trial_period(const RobotLink& robot, const Tier& tier) {
  // A frame that fills the way to a server holds up every other, however many slots are spare.
  if (robot.standing.undelivered > 0 &&
      std::ranges::any_of(tier.members(), [&](auto* server) { return is_bulky(robot, *server); }))
    return std::min(robot.standing.undelivered * kUsualTrialPeriod, kLongestTrialPeriod);
  if (!is_unsuited(robot, tier) || tier.needed == 0 || RetryBudget::has_spare_slot(tier))
    return kUsualTrialPeriod;
  const Breaker& breaker = robot.standing.versions.of(tier.version).breaker;
  return std::min(breaker.failures() * kUsualTrialPeriod, kLongestTrialPeriod);
}

bool may_try(Instant now, const RobotLink& robot, const Tier& tier, Pool& pool) {
  const Instant tried = robot.standing.versions.of(tier.version).tried;
  return now + kTrialSlack >= tried + trial_period(robot, tier) &&
         pool.retries.allows(now, tier, tried);
}

// A bit for each tier that a trial may go to now. Those that were wrong take it in turn.
std::uint64_t trial_tiers(Instant now, const RobotLink& robot, Pool& pool) {
  std::uint64_t tiers = 0;
  for (const Option& option : robot.prospect.options) {
    const Tier* tier = pool.tier(option.tier);
    if (tier != nullptr && may_try(now, robot, *tier, pool)) tiers |= tier->bit();
  }
  for (const Charge& charge : robot.standing.charges | std::views::reverse) {
    const ServerLink* server = pool.find(charge.server);
    const std::uint64_t wrong =
        server != nullptr && server->tier != nullptr ? server->tier->bit() : 0;
    if ((tiers & ~wrong) != 0) tiers &= ~wrong;
  }
  return tiers;
}

// A version that fails only some robots is never probed, so each of them must try it.
ServerLink* take_shunned(Instant now, RobotLink& robot, Pool& pool) {
  if (robot.prospect.shunned == 0) return nullptr;
  for (Tier& tier : pool.tiers()) {
    if ((robot.prospect.shunned & tier.bit()) == 0 || tier.idle() == 0) continue;
    if (from_seconds(tier.answer_s(1)) > robot.deadline(now, robot.held.window) - now) continue;
    if (!may_try(now, robot, tier, pool) || robot.standing.strikes.is_suspect()) continue;
    robot.standing.versions[tier.version].tried = now;
    return tier.idle_server(now);
  }
  return nullptr;
}

}  // namespace

// Even a robot that is too late for every server sends a frame, to show that it no longer is.
Instant next_trial(Instant now, const RobotLink& robot, const Pool& pool) {
  return robot.tried + (pool.probes.wants_frames(now) ? kShortestTrialPeriod : kUsualTrialPeriod);
}

void review_breakers(RobotLink& robot, const Pool& pool, bool faster) {
  Standing& standing = robot.standing;
  standing.lost = !robot.prospect.options.empty() || standing.breaker().out();
  for (const Option& option : robot.prospect.options) {
    const Tier* tier = pool.tier(option.tier);
    if (tier == nullptr) continue;
    if (faster && standing.undelivered == 0 &&
        standing.versions.of(tier->version).breaker.cause() == wire::TOO_LATE) {
      standing.versions[tier->version].breaker.forgive();
    }
    standing.lost &= standing.versions.fails(tier->version);
  }
}

void on_trial_sent(Instant now, RobotLink& robot, Tier& tier, Pool& pool) {
  robot.standing.versions[tier.version].tried = now;
  pool.retries.spend(tier, is_unsuited(robot, tier) ? kUnsuitedTrialCosts : 1);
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
  robot.held.trial_tiers = trial_tiers(now, robot, pool);
  return robot.held.trial_tiers != 0;
}

// A probe is a copy of a frame that another server has too, so no robot depends on it.
void probe(Instant now, RobotLink& robot, Pool& pool, Counts& counts) {
  // A robot must also try the version that it is not on, or those servers would never be used.
  const bool needs_fallback = !robot.servable() || robot.would_crawl() || robot.pin().out();
  const bool waits = !robot.servable() && robot.prospect.version.empty() && !pool.probes.stranded();
  const auto may_probe = [&](const ServerLink& due) {
    if (due.due_for_probe == kNever && robot.standing.late_calls > 0) return false;
    if (Airtime::must_wait(now, robot, due)) return false;
    if (waits && due.due_for_probe > now - kProbeLeftFor) return false;
    if (robot.servable() && !robot.has(due.inputs())) return false;
    const bool suits =
        robot.prefers(due.model_version()) ||
        (needs_fallback && due.model_version() == robot.profile().fallback_version());
    // No turn counts on a server that has no tier, or gains much from a pool that is too slow.
    return suits && robot.standing.strikes.may_call(now, due, pool) &&
           (due.tier == nullptr || pool.health.slow_spell() ||
            pool.retries.allows(now, *due.tier, due.called()));
  };
  for (int copies = 0; copies < kMostCopies; ++copies) {
    ServerLink* server = pool.probes.take(now, may_probe);
    if (server == nullptr) server = take_shunned(now, robot, pool);
    if (server == nullptr) return;
    send_request(now, *server, robot, {.call = server->begin_call(), .probe = true});
    if (server->tier != nullptr) {
      server->tier->file(*server);
      pool.retries.spend(*server->tier);
    }
    Airtime::on_request(now, robot, *server);
    counts.add(Event::kProbed);
    // One that is merely unused can wait for another frame.
    if (!server->breaker.out() && !server->record.mending() && !server->record.given_up()) return;
  }
}

}  // namespace leash::relay
