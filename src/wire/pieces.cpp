#include "wire/pieces.h"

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
  if (layout.parity_per_group == 0) return;
  for (std::size_t group = 0; group < layout.groups(); ++group) {
    const Group blocks = blocks_of(layout, group, bytes + kPieceHeaderBytes, kMaxDatagramBytes, {});
    make_parity(blocks.data, blocks.parity, kPieceBytes);
  }
}

Assembly::Assembly(Instant now, Sequence first, const Layout& layout)
    : first_(first),
      layout_(layout),
      began_(now),
      grew_(now),
      bytes_(std::make_unique_for_overwrite<char[]>(layout.pieces() * kPieceBytes)) {}

bool Assembly::seems_cut_short() const {
  const std::size_t pieces = layout_.pieces();
  if (pieces - present_.count() < kOverflowingRun) return false;
  return (present_ >> (pieces - kOverflowingRun)).none() || 2 * present_.count() <= pieces;
}

bool Assembly::add(Instant now, std::size_t index, std::string_view bytes) {
  grew_ = now;
  std::memcpy(bytes_.get() + index * layout_.piece_bytes(), bytes.data(), bytes.size());
  present_[index] = true;
  const std::size_t group = layout_.group_of(index);
  if (++present_in_group_[group] != layout_.data_pieces_in(group)) return false;
  if (layout_.parity_per_group > 0) {
    const Group blocks = blocks_of(layout_, group, bytes_.get(), kPieceBytes, present_);
    repair(blocks.data, blocks.parity, kPieceBytes);
  }
  return ++whole_groups_ == layout_.groups();
}

}  // namespace leash::wire
