#include "relay/scheduler/trials.h"

#include <algorithm>

#include "base/time.h"
#include "relay/plans/request.h"

namespace leash::relay {
namespace {

constexpr Duration kShortestTrialPeriod = 250ms;

// A robot that is too late needs no server to show that it no longer is.
bool trial_costs(const RobotLink& robot, const Pool& pool) {
  // One that has driven before may well do so again, so it backs off only while others wait.
  const double least_room = robot.standing.trust.proven() ? -1 : 1;
  return std::ranges::any_of(robot.prospect.options, [&](const Option& option) {
    const Tier* tier = pool.tier(option.tier);
    return tier != nullptr && (tier->is_short || tier->booking.room < least_room);
  });
}

// A version that fails only some robots is never probed, so each of them must try it.
ServerLink* take_for_pin(Instant now, RobotLink& robot, Pool& pool) {
  for (Tier& tier : pool.tiers()) {
    const bool due = robot.tried <= now - robot.standing.pin.trial_gap(tier.is_short);
    if (!due || tier.version != robot.profile().model_version() || tier.idle() == 0) continue;
    if (from_seconds(tier.call_s(1)) > robot.deadline(now, robot.held.window) - now) continue;
    robot.tried = now;
    robot.standing.pin.add_trial(tier.is_short);
    return tier.idle_server(now);
  }
  return nullptr;
}

}  // namespace

Instant next_trial(Instant now, const RobotLink& robot, const Pool& pool) {
  if (pool.wants_frames_to_probe(now)) return robot.tried + kShortestTrialPeriod;
  return robot.tried + robot.standing.trust.trial_gap(trial_costs(robot, pool));
}

bool try_unasked(Instant now, RobotLink& robot, Pool& pool, Counts& counts) {
  if (robot.servable()) {
    // It may only seem to crawl, by a pace that its servers no longer have.
    pool.wants_frames_to_probe(now) || robot.shuns_pin() ? probe(now, robot, pool, counts)
                                                         : counts.add(Event::kFrameShed);
    return false;
  }
  if (now < next_trial(now, robot, pool) - kShortestTrialPeriod / 2) {
    counts.add(Event::kFrameShed);
    return false;
  }
  robot.tried = now;
  robot.standing.trust.add_trial(trial_costs(robot, pool));
  if (!robot.prospect.options.empty() && !pool.wants_frames_to_probe(now)) return true;
  // Otherwise other robots' frames serve as probes, and they have the time for one.
  if (pool.stranded() || !robot.prospect.version.empty()) probe(now, robot, pool, counts);
  return false;
}

// A probe is a copy of a frame that another server has too, so no robot depends on it.
void probe(Instant now, RobotLink& robot, Pool& pool, Counts& counts) {
  // A robot must also try the version that it is not on, or those servers would never be used.
  const bool needs_fallback = !robot.servable() || robot.standing.pin.failing();
  ServerLink* server = pool.take_for_probe(now, [&](const std::string& version) {
    return robot.prefers(version) ||
           (needs_fallback && version == robot.profile().fallback_version());
  });
  if (server == nullptr && robot.shuns_pin()) server = take_for_pin(now, robot, pool);
  if (server == nullptr) return;
  send_request(now, *server, robot, {.call = server->begin_call(), .probe = true});
  if (server->tier != nullptr) server->tier->file(*server);
  counts.add(Event::kProbed);
}

}  // namespace leash::relay
