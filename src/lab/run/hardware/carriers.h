// How the processes of a run reach its radios and lines, which processes called carriers stand in
// for.
//
// A node hands each burst that has such a way to a carrier. The last carrier gives the bare packets
// to the receiver's own socket, from a loopback address that stands for the sender. So a node's
// socket reads and sheds them as it does when deployed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "io/disk/descriptor.h"
#include "io/net/address.h"
#include "lab/media/media.h"

namespace leash::lab {

// One end of a link: a node, and the interface that the link's robot uses.
struct LinkEnd {
  NodeIndex node = 0;
  std::uint8_t interface = 0;
};

// What goes to a carrier. A burst's packets follow it.
struct Envelope {
  std::uint64_t run = 0;
  std::variant<Waybill, Drive, Joined> contents;
};

// Every process of a machine inherits it. It is empty if the scenario has no radio or place.
struct Carriers {
  // Binds the addresses from `first` up to `end`, which are this machine's.
  Result<> bind(std::size_t first, std::size_t end);

  // All are lost if the carrier has no room, and it reports that.
  void send(std::size_t carrier, Waybill burst, std::string_view bytes) const;
  void send(Drive drive) const;
  void send(Joined joined) const;
  // The one that a burst goes to next.
  [[nodiscard]] std::size_t next_for(const Scenario& scenario, const Waybill& burst) const;

  [[nodiscard]] io::Address stand_in_for(LinkEnd end) const;
  [[nodiscard]] std::optional<LinkEnd> behind(const io::Address& stand_in) const;

  std::uint64_t run = 0;   // The same on every machine.
  bool restarted = false;  // This machine has rejoined the run.
  std::vector<io::Address> addresses;
  // With several machines each has one carrier, and this says whose each node is.
  std::vector<std::size_t> of_node;
  // Likewise. A line that has none is run by each machine, for its own nodes.
  std::vector<std::optional<std::size_t>> of_medium;
  std::map<std::size_t, io::Descriptor> sockets;
  io::Descriptor delivery{-1};  // Packets leave it for nodes. Nothing comes to it.
  io::Address first_stand_in;
};

}  // namespace leash::lab
