#include "relay/supply.h"

#include <algorithm>
#include <array>

#include "guard/limits.h"
#include "relay/knob.h"

namespace leash::relay {
namespace {

constexpr Duration kTierWidth = 16ms;
constexpr std::size_t kTiers = guard::kMaxAcceptWithin / kTierWidth + 1;

// The pool's mean counts as this many of a server's own answers.
#define kPriorSamples static_cast<int>(KNOB(PRIOR, 4))

Duration blend(Duration own, Duration pool, const Reputation& reputation) {
  if (!reputation.known()) return pool;
  return pool + (own - pool) * reputation.samples() / (reputation.samples() + kPriorSamples);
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

// Late answers count too, or a slow server would seem faster than it is.
Duration Supply::latency_of(const ServerLink& server) const {
  const Reputation& known = server.reputation;
  return blend(std::max(known.latency(), known.service()), latency, known);
}

Duration Supply::service_of(const ServerLink& server) const {
  return blend(server.reputation.service(), service, server.reputation);
}

void Supply::survey(Instant now, std::span<ServerLink* const> servers) {
  const double least_success = mean_success(now, servers) / 2;
  std::array<Tier, kTiers> sums{};
  Tier all;
  for (ServerLink* server : servers) {
    server->benched = server->reputation.success() < least_success;
    const int lent = server->working(now);
    if (lent == 0) continue;
    const auto tier = static_cast<std::size_t>(latency_of(*server) / kTierWidth);
    for (Tier* sum : {&all, &sums[std::min(tier, kTiers - 1)]}) {
      sum->latency += lent * latency_of(*server);
      sum->service += lent * service_of(*server);
      sum->slots += lent;
    }
  }
  slots = all.slots;
  tiers.clear();
  if (slots == 0) return;
  latency = all.latency / slots;
  service = std::max<Duration>(all.service / slots, 1ms);
  for (const Tier& sum : sums) {
    if (sum.slots == 0) continue;
    tiers.push_back(
        {sum.latency / sum.slots, std::max<Duration>(sum.service / sum.slots, 1ms), sum.slots});
  }
}

}  // namespace leash::relay
