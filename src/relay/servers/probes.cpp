#include "relay/servers/probes.h"

#include <algorithm>

#include "relay/servers/pool.h"

namespace leash::relay {
namespace {

constexpr int kCallsBetweenProbes = 12;
constexpr Duration kShortestProbePeriod = 300ms;
constexpr Duration kLongestProbePeriod = 30s;
constexpr Duration kLongestBrokenPeriod = 4s;
constexpr Duration kLongestNeededPeriod = 700ms;

}  // namespace

void Probes::sweep(Instant now) {
  due_.clear();
  int usable = 0;
  for (const Tier& tier : pool_.tiers()) usable += tier.slots();
  most_are_out_ = pool_.is_short() && 2 * usable <= pool_.slots({});
  for (ServerLink& server : pool_.servers()) {
    if (!server.serving(now) || pool_.jam.rests(server)) continue;
    const bool due = server.idle() > 0 && (pool_.jam.awaits_call() || is_due(now, server));
    server.due_for_probe = due ? std::min(server.due_for_probe, now) : kNever;
    // Robots whose frames are slow for the model could take every probe that falls due.
    // A lone slot is kept for that probe.
    if (due || (stranded_ && server.has_slow_frame && server.slots() > 1))
      due_.push_back(server.channel.link());
  }
  std::ranges::sort(due_, std::greater(),
                    [&](LinkId link) { return std::pair(pool_.find(link)->called(), link); });
}

ServerLink* Probes::take(Instant now, const std::function<bool(const ServerLink&)>& suit) {
  for (auto link = due_.rbegin(); link != due_.rend(); ++link) {
    ServerLink* server = pool_.find(*link);
    if (server == nullptr || server->idle() == 0 || !server->serving(now) || !suit(*server))
      continue;
    due_.erase(std::next(link).base());
    return server;
  }
  return nullptr;
}

// After a quarter of the time for which it has had no work, or half if it was never of any use.
bool Probes::is_due(Instant now, const ServerLink& server) const {
  const Breaker& breaker = server.breaker;
  Duration period = (now - server.in_use) / (has_been_of_use(server) ? 4 : 2);
  if (!has_been_of_use(server)) period = std::max(period, kCallsBetweenProbes * latency_of(server));
  // What slowed one server has likely slowed others, and has passed for them too.
  const bool may_have_mended = server.record.mending() ||
                               server.called() < pool_.health.recovered() ||
                               (server.erratic && !breaker.doubted() && breaker.successes() > 0);
  if (may_have_mended || (stranded_ && pool_.in_use() < now - 1s)) period = {};
  period = std::clamp(period, kShortestProbePeriod, kLongestProbePeriod);
  // That is mostly for the relay that holds the slot.
  if (server.free() == 0) period = std::min(4 * period, kLongestProbePeriod);
  // Robots may be on their fallback for want of it, and no other relay's calls will show a mend.
  if ((server.erratic && breaker.doubted()) || breaker.was_wrong() || latency_of(server) == 0s)
    period = std::min(period, most_are_out_ ? kLongestNeededPeriod : kLongestBrokenPeriod);
  // Others like it have work, and it is merely not needed.
  if (server.tier != nullptr && server.tier->in_use >= now - period && !may_have_mended &&
      !breaker.doubted() && latency_of(server) > 0s) {
    if (!lacking_ && server.free() == 0) return false;
    period =
        lacking_ ? std::max(period, kCallsBetweenProbes * latency_of(server)) : kLongestProbePeriod;
  }
  return server.called() < now - period;
}

bool Probes::wants_frames(Instant now) const {
  // Robots may seem servable by a pace at which none of their frames is ever sent on.
  const bool stuck = std::max(pool_.in_use(), pool_.first_tier()) < now - 1s;
  return !due_.empty() && (stuck || (stranded_ && pool_.in_use() < now - kShortestProbePeriod));
}

bool Probes::wants_any_frame(Instant now) const {
  return pool_.health.slow_spell() && wants_frames(now);
}

}  // namespace leash::relay
