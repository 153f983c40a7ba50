// Messages over one link. One that is larger than a datagram travels in pieces, with optional
// Reed-Solomon parity, and is dropped if too many pieces are lost.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "wire/messages.pb.h"
#include "wire/network.h"
#include "wire/pieces.h"

namespace leash::wire {

class Channel {
 public:
  enum class Received : std::uint8_t { kMessage, kNothingYet, kMalformed };

  // The link must be up.
  Channel(Network& network, LinkId link) : link_(link), network_(&network) {}

  // A message in pieces gets as much parity as outbound_loss() calls for. One over
  // kMaxMessageBytes is lost: its size may come from a peer, so it must not stop the node.
  void send(const Envelope& message);

  // Takes one datagram. On kMessage, `message` has been overwritten with a whole message.
  Received receive(std::string_view datagram, Envelope& message);

  // The share of the datagrams recently sent to this end that never came, outages aside.
  [[nodiscard]] double inbound_loss() const { return arrivals_.loss(); }
  // The same for the other direction, as the far end last reported it.
  [[nodiscard]] double outbound_loss() const { return outbound_loss_; }

  [[nodiscard]] LinkId link() const { return link_; }

 private:
  void give_up_oldest();
  Arrivals::Order note(const Header& header);
  Received receive_piece(const Header& header, std::string_view bytes, Envelope& message);

  LinkId link_;
  Network* network_;
  Sequence next_sequence_ = 0;
  double outbound_loss_ = 0;
  std::vector<Assembly> assemblies_;
  Arrivals arrivals_;
};

// CRC-32C: the checksum that ties a plan to a serialized Observation.
std::uint32_t checksum(std::string_view bytes);

// Ties an Observation to its goal image, which travels apart. Zero only if there is none.
inline std::uint64_t goal_digest(std::string_view image) {
  return image.empty() ? 0 : std::uint64_t{image.size()} << 32 | checksum(image);
}

}  // namespace leash::wire
