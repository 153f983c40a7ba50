#include "relay/supply.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace leash::relay {
namespace {

// One answer's time varies by about this share of the mean.
constexpr double kSpread = 0.13;
constexpr double kSignificant = 3;

// Chance alone would make some of many equal servers look slow, and keep work from them.
Duration own_if_significant(Duration own, Duration pool, const Reputation& reputation) {
  if (!reputation.known()) return pool;
  const double chance_s = kSpread * to_seconds(pool) / std::sqrt(reputation.samples());
  return std::abs(to_seconds(own - pool)) > kSignificant * chance_s ? own : pool;
}

// Late answers count too, or a slow server would seem faster than it is.
Duration measured_latency(const Reputation& reputation) {
  return std::max(reputation.latency(), reputation.service());
}

// Each server counts by its own success, so many bad ones do not lower the bar.
double mean_success(Instant now, std::span<ServerLink* const> servers) {
  double sum = 0;
  double weight = 0;
  for (const ServerLink* server : servers) {
    if (server->lent(now) == 0) continue;
    const double success = server->reputation.success();
    sum += success * success;
    weight += success;
  }
  return weight > 0 ? sum / weight : 0;
}

}  // namespace

Duration Supply::latency_of(const ServerLink& server) const {
  return own_if_significant(measured_latency(server.reputation), latency, server.reputation);
}

Duration Supply::service_of(const ServerLink& server) const {
  return own_if_significant(server.reputation.service(), service, server.reputation);
}

void Supply::survey(Instant now, std::span<ServerLink* const> servers) {
  const double least_success = mean_success(now, servers) / 2;
  struct {
    Duration latency{};
    Duration service{};
    int slots = 0;
  } known;
  int awaited = 0;
  slots = 0;
  for (ServerLink* server : servers) {
    server->benched = server->reputation.success() < least_success;
    const int lent = server->working(now);
    if (lent == 0) continue;
    slots += lent;
    if (!server->reputation.known()) {
      awaited += std::max(0, lent - server->free(now));
      continue;
    }
    known.slots += lent;
    known.latency += lent * measured_latency(server->reputation);
    known.service += lent * server->reputation.service();
  }
  if (known.slots > 0) {
    // The first answers to come are the fastest, so those still awaited keep the last estimate.
    const int counted = known.slots + awaited;
    latency = (known.latency + awaited * latency) / counted;
    service = std::max<Duration>((known.service + awaited * service) / counted, 1ms);
  }
}

}  // namespace leash::relay
