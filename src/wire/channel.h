// Messages over one link. One that is larger than a datagram travels in pieces, with optional
// Reed-Solomon parity, and is dropped if too many pieces are lost.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "wire/messages.pb.h"
#include "wire/network.h"

namespace leash::wire {

class Channel {
 public:
  enum class Received : std::uint8_t { kMessage, kNothingYet, kMalformed };

  // The link must be up.
  Channel(Network& network, LinkId link);
  Channel(Channel&&) noexcept;
  Channel& operator=(Channel&&) noexcept;
  ~Channel();

  // A message in pieces gets as much parity as outbound_loss() calls for. One over
  // kMaxMessageBytes is lost: its size may come from a peer, so it must not stop the node.
  void send(const Envelope& message);

  // Takes one datagram. On kMessage, `message` has been overwritten with a whole message.
  Received receive(std::string_view datagram, Envelope& message);

  // The share of the datagrams recently sent to this end that never came, outages aside.
  [[nodiscard]] double inbound_loss() const;
  // The same for the other direction, as the far end last reported it.
  [[nodiscard]] double outbound_loss() const;

  [[nodiscard]] LinkId link() const { return link_; }

 private:
  struct State;
  LinkId link_;  // Nodes search their channels by it, so it is kept at hand.
  std::unique_ptr<State> state_;
};

// CRC-32C: the checksum that ties a plan to a serialized Observation.
std::uint32_t checksum(std::string_view bytes);

// Ties an Observation to its goal image, which travels apart. Zero only if there is none.
inline std::uint64_t goal_digest(std::string_view image) {
  return image.empty() ? 0 : std::uint64_t{image.size()} << 32 | checksum(image);
}

}  // namespace leash::wire
