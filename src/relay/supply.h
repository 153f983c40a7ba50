// What a pool's servers can do, taken together.
#pragma once

#include <span>

#include "relay/server_link.h"

namespace leash::relay {

struct Supply {
  int slots = 0;  // Benched servers aside.
  // Means over those slots. Until a server has answered, they are guesses.
  Duration latency = 350ms;
  Duration service = 350ms;

  // Counts the slots again, and benches each server whose answers are good less than half as often
  // as the others'. A pool in which all are bad benches none.
  void survey(Instant now, std::span<ServerLink* const> servers);

  // A server is taken to be like the rest, until enough answers show otherwise.
  [[nodiscard]] Duration latency_of(const ServerLink& server) const;
  [[nodiscard]] Duration service_of(const ServerLink& server) const;
};

}  // namespace leash::relay
