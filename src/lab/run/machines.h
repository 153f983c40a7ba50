// How a scenario is spread over several machines, and how they agree on its start. Each works out
// the same placement from the same flags.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/net/address.h"
#include "keys/keys.h"
#include "lab/run/hardware/clocks.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

struct Placement {
  // Each machine's own port. Its relays take the ports that follow, and then its carrier, if any.
  std::vector<io::Address> machines;
  std::vector<std::size_t> machine_of;  // By node.
  std::uint64_t digest = 0;             // Of the scenario and all of the above.

  [[nodiscard]] std::vector<NodeIndex> nodes_on(std::size_t machine) const;
  [[nodiscard]] std::vector<io::Address> relay_addresses(const Scenario& scenario) const;
  [[nodiscard]] std::vector<io::Address> carrier_addresses(const Scenario& scenario) const;
  // Each radio and line runs beside the first node that uses it, so that a packet changes machine
  // once. A line that never queues has no one machine.
  [[nodiscard]] std::vector<std::optional<std::size_t>> machines_of_media(
      const Scenario& scenario) const;
};

// `machines` are "host:port". Nodes are dealt to all of them in turn. A rule such as
// "pickers:25%=2-5" deals that target to those machines instead, and a later rule wins.
Result<Placement> place(const Scenario& scenario, const std::vector<std::string>& machines,
                        const std::vector<std::string>& rules);

struct Start {
  RunClock clock;
  std::uint64_t run_id = 0;  // The first machine draws it.
};

// Blocks until every machine has called the first over a secure link, and the run starts. The
// clocks that they get differ by at most half of a round trip.
Result<Start> agree_on_start(const Placement& placement, std::size_t me,
                             const io::Keyring& keyring);

}  // namespace leash::lab
