// What a pool's servers can do, taken together.
#pragma once

#include <span>
#include <vector>

#include "relay/server_link.h"

namespace leash::relay {

struct Supply {
  // Slots whose servers answer in about the same time.
  struct Tier {
    Duration latency{};
    Duration service{};
    int slots = 0;
  };

  int slots = 0;  // Benched servers aside.
  // Means over those slots. Until a server has answered, they are guesses.
  Duration latency = 350ms;
  Duration service = 350ms;
  double spread = Reputation().spread();  // Of latencies, as a share of their mean.
  std::vector<Tier> tiers;                // Fastest first.

  // Counts the slots again, and benches each server whose answers are good less than half as often
  // as the others'. A pool in which all are bad benches none.
  void survey(Instant now, std::span<ServerLink* const> servers);

  // A server is taken to be like the rest, until enough answers show otherwise.
  [[nodiscard]] Duration latency_of(const ServerLink& server) const;
  [[nodiscard]] Duration service_of(const ServerLink& server) const;
  [[nodiscard]] Duration fastest() const { return tiers.empty() ? latency : tiers.front().latency; }
  [[nodiscard]] Duration slowest() const { return tiers.empty() ? latency : tiers.back().latency; }
};

}  // namespace leash::relay
