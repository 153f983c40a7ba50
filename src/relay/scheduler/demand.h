// How much this relay wants a server's slots. Servers lend to the relay with the lowest level,
// which is its slots for each unit of its robots' weight.
#pragma once

#include <map>
#include <string>

#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"

namespace leash::relay {

class Demand {
 public:
  void weigh(Instant now, const Fleet& fleet);
  void describe(const Pool& pool, const ServerLink& server, wire::Need& need) const;

 private:
  double all_ = 0;
  double standing_by_ = 0;
  std::map<std::string, double> pinned_;
};

}  // namespace leash::relay
