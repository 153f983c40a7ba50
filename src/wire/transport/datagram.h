// The bytes of one datagram. Numbers are little-endian.
//
//   0  sequence      4   rises by one with each datagram on the link
//   4  loss          1   thousandths lost of what the sender should have received
//   5  kind          1   0: a whole message follows. 1: a piece, which goes on:
//   6  index         2   among its message's pieces: data first, then parity
//   8  message size  3
//  11  parity        1   pieces for each group
//  12  the piece's bytes
//
// Kinds 2 and 3 are parts, which are acknowledged and sent again: see courier.h. Kind 3 asks for a
// Receipt. A part goes on as a piece does, and then:
//
//  12  number        4   rises by one with each message that goes in parts
//  16  the part's bytes, padded so that nothing takes it for a small and urgent message
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "wire/network.h"
#include "wire/transport/arrivals.h"
#include "wire/transport/parity.h"

namespace leash::wire {

inline constexpr std::size_t kWholeHeaderBytes = 6;
inline constexpr std::size_t kPieceHeaderBytes = 12;
inline constexpr std::size_t kMaxWholeBytes = kMaxDatagramBytes - kWholeHeaderBytes;
inline constexpr std::size_t kPieceBytes = kMaxDatagramBytes - kPieceHeaderBytes;
inline constexpr std::size_t kPartHeaderBytes = 16;

// How a message is cut. Data and parity pieces are each dealt to the groups in turn, so that a
// run of lost pieces is spread over all groups.
struct Layout {
  std::size_t message_bytes = 0;
  std::size_t parity_per_group = 0;
  bool in_parts = false;

  [[nodiscard]] std::size_t header_bytes() const {
    return in_parts ? kPartHeaderBytes : kPieceHeaderBytes;
  }
  [[nodiscard]] std::size_t piece_bytes() const { return kMaxDatagramBytes - header_bytes(); }
  [[nodiscard]] std::size_t data_pieces() const {
    return (message_bytes + piece_bytes() - 1) / piece_bytes();
  }
  [[nodiscard]] std::size_t groups() const {
    return (data_pieces() + kMaxDataBlocks - 1) / kMaxDataBlocks;
  }
  [[nodiscard]] std::size_t pieces() const { return data_pieces() + groups() * parity_per_group; }
  [[nodiscard]] std::size_t group_of(std::size_t index) const {
    return (index < data_pieces() ? index : index - data_pieces()) % groups();
  }
  [[nodiscard]] std::size_t data_pieces_in(std::size_t group) const {
    return (data_pieces() - group + groups() - 1) / groups();
  }
  // Only the end of a burst may be short, so the last data piece is padded if parity follows.
  [[nodiscard]] std::size_t bytes_in(std::size_t index) const {
    const bool ends_burst = !in_parts && parity_per_group == 0 && index + 1 == data_pieces();
    return ends_burst ? message_bytes - index * kPieceBytes : piece_bytes();
  }

  bool operator==(const Layout&) const = default;
};

struct Piece {
  Layout layout;
  std::size_t index = 0;
  Sequence number = 0;  // Of a part's message.
  bool wants_receipt = false;
};

struct Header {
  Sequence sequence = 0;
  double loss = 0;
  std::optional<Piece> piece;

  [[nodiscard]] std::size_t size() const {
    return piece ? piece->layout.header_bytes() : kWholeHeaderBytes;
  }
};

void write_header(const Header& header, char* datagram);
// Also checks that the datagram's length fits its header.
std::optional<Header> read_header(std::string_view datagram);

}  // namespace leash::wire
