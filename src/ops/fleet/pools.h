// Servers by their pool: what each has, has lost, and should have.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "ops/state.pb.h"

namespace leash::ops {

using Servers = std::span<const ServerState* const>;

struct PoolSums {
  std::size_t servers = 0;  // That are heard.
  std::uint64_t slots = 0;
  double lent = 0;
  std::uint64_t busy = 0;
  // Slots and replicas that fell silent, and that others have not made up for. Those that drained
  // were meant to go.
  std::uint64_t lost = 0;
  std::uint64_t lost_servers = 0;
  bool shared = false;
};

// Servers with keys of their own count as "(shared)" or "(own)".
std::string pool_of(const ServerState& server);
// Whether a death among one pool's replicas still counts, or would count again after a drain.
bool is_loss_open(Servers replicas);
// Of all that are remembered. `lent` and `busy` are left to add_loans().
std::map<std::string, PoolSums> pools_of(Servers servers);
void add_loans(const States& states, std::map<std::string, PoolSums>& pools);
// Such as "The pool zone-a has lost 3 of its 18 slots". Empty if none has lost any.
std::string losses_of(const std::map<std::string, PoolSums>& pools);

// False if a relay is out of sight, or is too old to say what its robots want.
bool tells_demand(const States& states);

// By model version. What robots with no pin want is divided among the versions that serve them, and
// is under "any" only while there are none.
struct SlotsWanted {
  double all = 0;
  double elastic =
      0;  // Beyond those of servers that are no pool's replicas, and within the site's cap.
};
std::map<std::string, SlotsWanted> slots_wanted(const States& states);

}  // namespace leash::ops
