#include "relay/scheduler/trials.h"

#include <algorithm>

#include "relay/plans/request.h"

namespace leash::relay {
namespace {

constexpr Duration kShortestTrialPeriod = 250ms;
constexpr Duration kUsualTrialPeriod = 1s;
constexpr Duration kLongestTrialPeriod = 15s;

}  // namespace

Instant next_trial(Instant now, const RobotLink& robot, const Pool& pool) {
  if (pool.wants_frames_to_probe(now)) return robot.tried + kShortestTrialPeriod;
  // A robot that is too late needs no server to show that it no longer is.
  const bool costs = !robot.prospect.options.empty() && pool.is_short();
  const Duration failing = now - robot.standing.trust.failing_since();
  return robot.tried +
         (costs ? std::clamp(failing, kUsualTrialPeriod, kLongestTrialPeriod) : kUsualTrialPeriod);
}

bool try_unasked(Instant now, RobotLink& robot, Pool& pool, Counts& counts) {
  if (robot.servable()) {
    // It may only seem to crawl, by a pace that its servers no longer have.
    pool.wants_frames_to_probe(now) ? probe(now, robot, pool, counts)
                                    : counts.add(Event::kFrameShed);
    return false;
  }
  if (now < next_trial(now, robot, pool) - kShortestTrialPeriod / 2) {
    counts.add(Event::kFrameShed);
    return false;
  }
  robot.tried = now;
  if (!robot.prospect.options.empty() && !pool.wants_frames_to_probe(now)) return true;
  // Otherwise other robots' frames serve as probes, and they have the time for one.
  if (pool.stranded() || !robot.prospect.version.empty()) probe(now, robot, pool, counts);
  return false;
}

// A probe is a copy of a frame that another server has too, so no robot depends on it.
void probe(Instant now, RobotLink& robot, Pool& pool, Counts& counts) {
  // A robot on its fallback must still try its pin's servers, or they would never be used.
  ServerLink* server = pool.take_for_probe(now, [&](const ServerLink& idle) {
    return robot.takes(idle.model_version()) ||
           idle.model_version() == robot.profile().model_version();
  });
  if (server == nullptr) return;
  send_request(now, *server, robot, {.call = server->begin_call(), .probe = true});
  if (server->tier != nullptr) server->tier->file(*server);
  counts.add(Event::kProbed);
}

}  // namespace leash::relay
