// What every process of a run on one machine inherits.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "io/address.h"
#include "io/keys.h"
#include "lab/run/bay.h"
#include "lab/run/clocks.h"
#include "lab/run/faulty_disk.h"
#include "lab/run/shaped_socket.h"
#include "lab/run/shared.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

// What outlasts a node's process.
struct Locker {
  int wipes = 0;
  bool up = false;
  Traffic traffic;
  UnsyncedFiles unsynced;
};

// From the physics, about this machine's robots.
struct Floor {
  std::atomic<std::int64_t> advanced_um = 0;
  std::atomic<int> wanting = 0;  // On a trip.
  std::atomic<int> moving = 0;
};

struct Site {
  Site(const Scenario& scenario, std::filesystem::path dir, std::vector<NodeIndex> nodes);

  // Both are for a node on this machine.
  [[nodiscard]] Locker& locker(NodeIndex node) const { return lockers_[place_of(node)]; }
  [[nodiscard]] Bay& bay(NodeIndex robot) const { return bays_[place_of(robot)]; }
  [[nodiscard]] Floor& floor() const { return floor_[0]; }

  [[nodiscard]] std::filesystem::path warnings_file() const { return dir / "records/warnings.txt"; }
  [[nodiscard]] bool has(NodeIndex node) const;
  [[nodiscard]] std::span<const NodeIndex> robots() const;
  [[nodiscard]] const io::Address& address_of(NodeIndex relay) const {
    return relay_addresses[relay - scenario.relays.nodes.first];
  }

  const Scenario& scenario;
  const std::filesystem::path dir;
  const std::vector<NodeIndex> nodes;  // Those on this machine, in order.
  RunClock clock;
  io::Keyring keyring;
  std::vector<io::Address> relay_addresses;  // Of every relay of the scenario, in order.
  io::Address dial_from;                     // What robots and servers bind.

 private:
  [[nodiscard]] std::size_t place_of(NodeIndex node) const;

  Shared<Locker> lockers_;
  Shared<Bay> bays_;
  Shared<Floor> floor_;
};

}  // namespace leash::lab
