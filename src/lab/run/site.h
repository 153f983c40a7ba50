// What every process of a run on one machine inherits.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "io/disk/descriptor.h"
#include "io/net/address.h"
#include "keys/keys.h"
#include "lab/run/hardware/bay.h"
#include "lab/run/hardware/carriers.h"
#include "lab/run/hardware/clocks.h"
#include "lab/run/hardware/faulty_disk.h"
#include "lab/run/hardware/shaped_socket.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

// What outlasts a node's process.
struct NodeState {
  int lives = 0;
  int wipes = 0;
  bool up = false;
  std::atomic<std::uint32_t> steered = 0;  // A relay's robots.
  std::atomic<std::uint16_t> port = 0;     // Of its socket.
  std::atomic<std::int32_t> cell = -1;     // As in Joined.
  std::atomic<float> mbit_s = 0;
  Traffic traffic;
  UnsyncedFiles unsynced;
};

// From the physics, about this machine's robots.
struct Floor {
  std::atomic<std::int64_t> advanced_um = 0;
  std::atomic<int> wanting = 0;  // On a trip.
  std::atomic<int> moving = 0;
};

// Where to go on from, if all the machine's processes are killed and it rejoins the run.
struct Checkpoint {
  // The physics' file is whole up to here, and then the bodies were as Bay::saved has them.
  struct Saved {
    std::array<char, 64> file{};
    std::uintmax_t bytes = 0;
  };

  std::uint64_t digest = 0;  // Of the scenario and this machine's share of it.
  RunClock clock;
  Duration last_alive{};
  Duration followed{};  // How far the scenario has been followed.
  std::size_t faults_followed = 0;
  Recent<Saved, 2> saved;
};

// Robots that share a process, in order.
using Crowd = std::vector<NodeIndex>;

struct Site {
  // Points into `memory`, of memory_bytes(). Unless it `has_run`, it is filled first.
  void lay_out(char* memory, bool has_run);
  [[nodiscard]] std::size_t memory_bytes() const;

  // Both are for a node on this machine.
  [[nodiscard]] NodeState& state(NodeIndex node) const { return states[place_of(node)]; }
  [[nodiscard]] Bay& bay(NodeIndex robot) const { return bays[place_of(robot)]; }
  [[nodiscard]] std::filesystem::path log_folder(NodeIndex robot) const;

  [[nodiscard]] std::size_t place_of(NodeIndex node) const;
  [[nodiscard]] std::span<const NodeIndex> robots() const;
  [[nodiscard]] const io::Address& address_of(NodeIndex relay) const {
    return relay_addresses[relay - scenario.relays.nodes.first];
  }
  [[nodiscard]] std::filesystem::path warnings_file() const;
  // For a node that is starting. A relay's has lost what was sent to it while it was dead.
  [[nodiscard]] Result<int> socket_for(NodeIndex node) const;

  const Scenario& scenario;
  std::filesystem::path dir;
  std::filesystem::path disks;   // Holds the robots' logs as `dir` would.
  std::vector<NodeIndex> nodes;  // Those on this machine, in order.
  std::vector<Crowd> crowds;
  io::Keyring keyring;
  std::vector<io::Address> relay_addresses;  // Of every relay of the scenario, in order.
  std::vector<io::Address> machines;         // Each one's own port. Empty if there is only this.
  std::size_t me = 0;
  io::Address dial_from;  // What robots and servers bind.
  // Bound for the whole run, so that a relay comes back at its old address.
  std::map<NodeIndex, io::Descriptor> relay_sockets;
  Carriers carriers;
  RunClock clock;

  // In memory that all the processes share, and so with no pointers. They are never destroyed.
  Floor* floor = nullptr;
  Checkpoint* checkpoint = nullptr;
  NodeState* states = nullptr;
  Bay* bays = nullptr;
  RelaySet* struck = nullptr;  // For each of the scenario's faults.
};

}  // namespace leash::lab
