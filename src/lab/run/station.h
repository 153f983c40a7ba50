// What one node's process stands on: its clock, loop, socket and key, with the scenario's faults.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "io/loop.h"
#include "lab/run/site.h"

namespace leash::lab {

// Runs the loop until it stops. SIGTERM, even one that came earlier, calls `finish`.
void run_until_stopped(io::Loop& loop, std::function<void()> finish);

struct Station {
  // Takes over `udp`, a bound descriptor. Nodes that share a process give its loop.
  Station(const Site& site, NodeIndex node, int udp, io::Loop* shared = nullptr);

  [[nodiscard]] const std::string& name() const { return scenario.nodes[node].name; }
  // For a robot or a server.
  [[nodiscard]] io::Keyring keyring_of(const wire::Site& place) const;
  // That of its relays.
  [[nodiscard]] io::Keyring keyring() const;
  // With no hubs, it is no estate.
  [[nodiscard]] io::Keyring estate(std::vector<std::string> hubs) const;
  [[nodiscard]] io::NodeKey key(const std::vector<wire::Site>& shared_by = {}) const;
  [[nodiscard]] std::vector<std::string> first_relays() const;
  // Appends each sentence to the run's warnings.txt.
  [[nodiscard]] std::function<void(const std::string&)> warner() const;

  void run(std::function<void()> finish) { run_until_stopped(loop, std::move(finish)); }

  const Site& site;
  const Scenario& scenario;
  const NodeIndex node;
  const std::uint64_t seed;  // Differs in each life.
  FaultyClock clock;
  io::Loop loop;
  ShapedSocket socket;
};

}  // namespace leash::lab
