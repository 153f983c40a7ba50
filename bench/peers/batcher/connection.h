// Whole messages over one link, as QUIC carries streams at its best. Lost packets go again, no
// message waits for another's, and one that has become useless is given up. Its window is fixed, so
// there is no slow start, and no loss slows it.
#pragma once

#include <bitset>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "wire/network.h"

namespace leash::peers {

class Connection {
 public:
  // The first byte of a datagram. Endpoint sends and reads the last two.
  enum Tag : char { kData = 'd', kAck = 'a', kLeaving = 'l', kReset = 'r' };

  Connection(Instant now, wire::Network& network, LinkId link, std::size_t window_bytes)
      : network_(network),
        link_(link),
        window_(window_bytes / wire::kMaxDatagramBytes + 1),
        last_sent_(now) {}

  void send(Instant now, std::string message, Instant useless_at);
  // Returns the message that the datagram completes.
  std::optional<std::string> receive(Instant now, std::string_view datagram);
  // Asks the far end for a sign of life.
  void ping(Instant now);
  void on_timer(Instant now);
  [[nodiscard]] Instant next_timer() const;

  // Messages that are still of use, and not wholly acknowledged.
  [[nodiscard]] std::size_t unfinished(Instant now) const;
  // Since when it has awaited an acknowledgement, and had none.
  [[nodiscard]] Instant silent_since() const { return silent_since_; }
  [[nodiscard]] Instant last_sent() const { return last_sent_; }

 private:
  struct Piece {
    std::uint32_t message = 0;  // 0: a ping.
    std::uint32_t index = 0;
  };
  struct DataHeader {
    std::uint32_t number;
    Piece piece;
    std::uint32_t message_bytes;
  };
  struct Ack {
    std::uint32_t newest = 0;
    std::bitset<128> arrived;  // By age.
  };
  struct Outgoing {
    std::string bytes;
    Instant useless_at;
    std::size_t unacknowledged;
  };
  struct Flying {
    std::uint32_t number;
    Piece piece;
    Instant sent;
  };
  struct Incoming {
    Instant began;
    std::string bytes;
    std::vector<bool> has;
    std::size_t missing = 0;
  };
  static constexpr std::size_t kPieceBytes = wire::kMaxDatagramBytes - 1 - sizeof(DataHeader);

  static std::size_t pieces_in(std::size_t bytes) { return (bytes - 1) / kPieceBytes + 1; }
  void fill_window(Instant now);
  void append(Instant now, Piece piece, std::string_view message, std::string& burst);
  void on_ack(Instant now, const Ack& ack);
  void acknowledge();
  std::optional<std::string> assemble(Instant now, const DataHeader& header,
                                      std::string_view bytes);

  wire::Network& network_;
  LinkId link_;
  std::size_t window_;  // In packets.

  std::uint32_t messages_ = 0;
  std::uint32_t packets_ = 0;
  std::map<std::uint32_t, Outgoing> outgoing_;
  std::deque<Piece> unsent_;
  std::deque<Flying> flying_;
  Duration round_trip_ = 40ms;
  int probes_ = 0;  // Since the last acknowledgement.
  Instant last_sent_;
  Instant last_heard_ = Instant::min();
  Instant silent_since_ = kNever;

  std::map<std::uint32_t, Incoming> incoming_;
  Ack ack_;
  int unreported_ = 0;
  Instant ack_due_ = kNever;
};

}  // namespace leash::peers
