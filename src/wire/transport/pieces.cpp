#include "wire/transport/pieces.h"

#include <cstring>
#include <vector>

namespace leash::wire {
namespace {

struct Group {
  std::vector<Block> data;
  std::vector<Block> parity;
};

// Piece 0 starts at `first`, and each next one `stride` bytes later.
Group blocks_of(const Layout& layout, std::size_t group, char* first, std::size_t stride,
                const std::bitset<kMaxPieces>& present) {
  const auto deal = [&](std::size_t begin, std::size_t end) {
    std::vector<Block> blocks;
    blocks.reserve(end - begin);
    for (std::size_t index = begin + group; index < end; index += layout.groups()) {
      blocks.push_back({.bytes = first + index * stride, .present = present[index]});
    }
    return blocks;
  };
  return {deal(0, layout.data_pieces()), deal(layout.data_pieces(), layout.pieces())};
}

void add_parity(const Layout& layout, char* first, std::size_t stride) {
  if (layout.parity_per_group == 0) return;
  for (std::size_t group = 0; group < layout.groups(); ++group) {
    const Group blocks = blocks_of(layout, group, first, stride, {});
    make_parity(blocks.data, blocks.parity, layout.piece_bytes());
  }
}

}  // namespace

Burst::Burst(const Envelope& message, const Layout& layout, Header first)
    : size_((layout.pieces() - 1) * kMaxDatagramBytes + kPieceHeaderBytes +
            layout.bytes_in(layout.pieces() - 1)),
      bytes_(std::make_unique_for_overwrite<char[]>(size_)) {
  char* const bytes = bytes_.get();
  message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(bytes));
  if (layout.parity_per_group > 0) {
    std::memset(bytes + layout.message_bytes, 0,
                layout.data_pieces() * kPieceBytes - layout.message_bytes);
  }
  // From the back, so that making room for a header overwrites nothing that has yet to move.
  for (std::size_t index = layout.pieces(); index-- > 0;) {
    char* const datagram = bytes + index * kMaxDatagramBytes;
    if (index < layout.data_pieces()) {
      std::memmove(datagram + kPieceHeaderBytes, bytes + index * kPieceBytes,
                   layout.bytes_in(index));
    }
    write_header({.sequence = static_cast<Sequence>(first.sequence + index),
                  .loss = first.loss,
                  .piece = Piece{layout, index}},
                 datagram);
  }
  add_parity(layout, bytes + kPieceHeaderBytes, kMaxDatagramBytes);
}

std::string cut_into_parts(const Envelope& message, const Layout& layout) {
  std::string parts(layout.pieces() * layout.piece_bytes(), '\0');
  message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(parts.data()));
  add_parity(layout, parts.data(), layout.piece_bytes());
  return parts;
}

bool Attendance::add(std::size_t index) {
  present_[index] = true;
  const std::size_t group = layout_.group_of(index);
  if (++present_in_group_[group] != layout_.data_pieces_in(group)) return false;
  ++whole_groups_;
  return true;
}

Assembly::Assembly(Instant now, Sequence first, const Layout& layout)
    : first_(first),
      pieces_(layout),
      began_(now),
      grew_(now),
      bytes_(std::make_unique_for_overwrite<char[]>(layout.pieces() * kPieceBytes)) {}

bool Assembly::seems_cut_short() const {
  const std::size_t pieces = layout().pieces();
  const std::bitset<kMaxPieces>& present = pieces_.present();
  if (pieces - present.count() < kOverflowingRun) return false;
  return (present >> (pieces - kOverflowingRun)).none() || 2 * present.count() <= pieces;
}

bool Assembly::add(Instant now, std::size_t index, std::string_view bytes) {
  grew_ = now;
  const std::size_t each = layout().piece_bytes();
  std::memcpy(bytes_.get() + index * each, bytes.data(), bytes.size());
  if (!pieces_.add(index)) return false;
  if (layout().parity_per_group > 0) {
    const Group blocks =
        blocks_of(layout(), layout().group_of(index), bytes_.get(), each, pieces_.present());
    repair(blocks.data, blocks.parity, each);
  }
  return pieces_.is_enough();
}

}  // namespace leash::wire
