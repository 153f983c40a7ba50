// Messages over one link. One that is larger than a datagram travels in pieces, with optional
// Reed-Solomon parity, and is dropped if too many pieces are lost. A Courier may send it in parts
// instead, which this end acknowledges.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "wire/messages.pb.h"
#include "wire/network.h"
#include "wire/transport/path.h"
#include "wire/transport/pieces.h"

namespace leash::wire {

// The datagrams that one Receipt tells of.
inline constexpr Sequence kReceiptCovers = 64;

inline bool names(const Receipt& receipt, Sequence sequence) {
  const Sequence age = receipt.newest() - sequence;
  return age < kReceiptCovers && (receipt.arrived() >> age & 1) != 0;
}

struct Part {
  Piece piece;
  std::string_view bytes;
};

class Channel {
 public:
  enum class Received : std::uint8_t { kMessage, kNothingYet, kMalformed };

  // The link must be up.
  Channel(Network& network, LinkId link) : link_(link), network_(&network) {}

  // A message in pieces gets as much parity as outbound_loss() calls for. One over
  // kMaxMessageBytes is lost: its size may come from a peer, so it must not stop the node.
  void send(const Envelope& message);
  // They take the next sequence numbers.
  void send(std::span<const Part> parts);
  [[nodiscard]] Sequence next_sequence() const { return next_sequence_; }

  // Takes one datagram. On kMessage, `message` has been overwritten with a whole message.
  Received receive(Instant now, std::string_view datagram, Envelope& message);
  // Tells the far end's Repeater that this message has come, and which of those before it.
  void acknowledge() { send_receipt(received_); }
  // Tells the far end's Courier how its bursts fare, and frees those that will never be whole.
  void describe(Instant now, Intake& intake);

  // The share of the datagrams recently sent to this end that never came, outages aside.
  [[nodiscard]] double inbound_loss() const { return arrivals_.loss(); }
  // The same for the other direction, as the far end last reported it.
  [[nodiscard]] double outbound_loss() const { return path_.loss(); }

  // The channel sets its loss. Whoever matches answers with messages tells it the rest.
  [[nodiscard]] Path& path() { return path_; }
  [[nodiscard]] const Path& path() const { return path_; }

  // From the first piece of the last large message until it was whole.
  [[nodiscard]] Duration last_took() const { return took_; }

  [[nodiscard]] LinkId link() const { return link_; }
  [[nodiscard]] InterfaceUse interface_use() const { return network_->interface_use(link_); }
  // A burst that is slow to arrive then gets receipts, or a robot would take this end for dead.
  void reassure_sender() { reassured_ = Instant::min(); }

 private:
  void give_up_oldest();
  void judge(Assembly& assembly);
  void make_room(const Layout& layout);
  void send_receipt(Sequence newest);
  Arrivals::Order note(const Header& header);
  Received receive_piece(Instant now, const Header& header, std::string_view bytes,
                         Envelope& message);

  LinkId link_;
  Network* network_;
  Sequence next_sequence_ = 0;
  Sequence received_ = 0;  // The last datagram's.
  Path path_;
  std::vector<Assembly> assemblies_;
  std::uint32_t cut_short_ = 0;
  Instant reassured_ = kNever;  // When a slow burst last got a receipt, if they get any.
  // From the first piece of the last whole burst until its last. Zero if parts have come since.
  Duration spread_{};
  Duration took_{};
  std::unique_ptr<Arrivals> begun_;  // The numbers of messages in parts. Most links see none.
  Arrivals arrivals_;
};

// CRC-32C: the checksum that ties a plan to a serialized Observation.
std::uint32_t checksum(std::string_view bytes);

// Ties an Observation to its goal image, which travels apart. Zero only if there is none.
inline std::uint64_t goal_digest(std::string_view image) {
  return image.empty() ? 0 : std::uint64_t{image.size()} << 32 | checksum(image);
}

}  // namespace leash::wire
