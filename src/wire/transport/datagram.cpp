#include "wire/transport/datagram.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>

namespace leash::wire {
namespace {

namespace endian = boost::endian;

constexpr double kLossUnit = 0.001;
enum Kind : std::uint8_t { kWhole = 0, kPiece = 1, kPart = 2, kPartForReceipt = 3 };

}  // namespace

void write_header(const Header& header, char* datagram) {
  auto* bytes = reinterpret_cast<unsigned char*>(datagram);
  endian::store_little_u32(bytes, header.sequence);
  // Rounded up: one loss in a thousand takes a large message in 25, and some thousands lose none.
  bytes[4] = static_cast<std::uint8_t>(std::min(std::ceil(header.loss / kLossUnit), 255.0));
  bytes[5] = header.piece ? kPiece : kWhole;
  if (!header.piece) return;
  endian::store_little_u16(bytes + 6, header.piece->index);
  endian::store_little_u24(bytes + 8, header.piece->layout.message_bytes);
  bytes[11] = header.piece->layout.parity_per_group;
  if (!header.piece->layout.in_parts) return;
  bytes[5] = header.piece->wants_receipt ? kPartForReceipt : kPart;
  endian::store_little_u32(bytes + 12, header.piece->number);
}

std::optional<Header> read_header(std::string_view datagram) {
  if (datagram.size() < kWholeHeaderBytes || datagram.size() > kMaxDatagramBytes) return {};
  const auto* bytes = reinterpret_cast<const unsigned char*>(datagram.data());
  Header header{.sequence = endian::load_little_u32(bytes), .loss = bytes[4] * kLossUnit};
  if (bytes[5] == kWhole) return header;
  if (bytes[5] > kPartForReceipt || datagram.size() < kPieceHeaderBytes) return {};

  const Layout layout{.message_bytes = endian::load_little_u24(bytes + 8),
                      .parity_per_group = bytes[11],
                      .in_parts = bytes[5] != kPiece};
  const std::size_t index = endian::load_little_u16(bytes + 6);
  if (layout.message_bytes <= kMaxWholeBytes || layout.message_bytes > kMaxMessageBytes ||
      layout.parity_per_group > kMaxParityBlocks || index >= layout.pieces() ||
      datagram.size() != layout.header_bytes() + layout.bytes_in(index)) {
    return {};
  }
  header.piece =
      Piece{.layout = layout, .index = index, .wants_receipt = bytes[5] == kPartForReceipt};
  if (layout.in_parts) header.piece->number = endian::load_little_u32(bytes + 12);
  return header;
}

}  // namespace leash::wire
