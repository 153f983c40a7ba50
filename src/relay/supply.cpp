#include "relay/supply.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/time.h"
#include "guard/limits.h"

namespace leash::relay {
namespace {

constexpr Duration kTierWidth = 16ms;
constexpr std::size_t kTiers = guard::kMaxAcceptWithin / kTierWidth + 1;

// One answer's time varies by about this share of the mean.
constexpr double kSpread = 0.13;
constexpr double kSignificant = 3;
constexpr int kSeasoned = 16;  // Answers.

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

double mean_success(Instant now, std::span<ServerLink* const> servers) {
  double sum = 0;
  int lenders = 0;
  for (const ServerLink* server : servers) {
    if (server->lent(now) == 0) continue;
    sum += server->reputation.success();
    ++lenders;
  }
  return sum / std::max(1, lenders);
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
  std::array<Tier, kTiers> sums{};
  Tier known;
  double spreads = 0;
  int awaited = 0;
  slots = 0;
  for (ServerLink* server : servers) {
    server->benched = server->reputation.success() < least_success;
    const int lent = server->working(now);
    if (lent == 0) continue;
    const auto tier = static_cast<std::size_t>(latency_of(*server) / kTierWidth);
    Tier& sum = sums[std::min(tier, kTiers - 1)];
    sum.slots += lent;
    slots += lent;
    // Chance evens out over a tier, so its mean is of what was measured.
    const bool seasoned = server->reputation.known() && server->reputation.samples() >= kSeasoned;
    sum.latency += lent * (seasoned ? measured_latency(server->reputation) : latency_of(*server));
    sum.service += lent * (seasoned ? server->reputation.service() : service_of(*server));
    if (!server->reputation.known()) {
      awaited += std::max(0, lent - server->free(now));
      continue;
    }
    known.slots += lent;
    spreads += lent * server->reputation.spread();
    known.latency += lent * measured_latency(server->reputation);
    known.service += lent * server->reputation.service();
  }
  if (known.slots > 0) {
    spread = spreads / known.slots;
    // The first answers to come are the fastest, so those still awaited keep the last estimate.
    const int counted = known.slots + awaited;
    latency = (known.latency + awaited * latency) / counted;
    service = std::max<Duration>((known.service + awaited * service) / counted, 1ms);
  }
  tiers.clear();
  for (const Tier& sum : sums) {
    if (sum.slots == 0) continue;
    tiers.push_back(
        {sum.latency / sum.slots, std::max<Duration>(sum.service / sum.slots, 1ms), sum.slots});
  }
}

}  // namespace leash::relay
