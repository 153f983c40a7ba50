// Cuts a large message into pieces, and puts it together again.
#pragma once

#include <array>
#include <bitset>
#include <memory>
#include <string_view>

#include "wire/datagram.h"
#include "wire/messages.pb.h"

namespace leash::wire {

inline constexpr std::size_t kMaxGroups = kMaxMessageBytes / kPieceBytes / kMaxDataBlocks + 1;
inline constexpr std::size_t kMaxPieces = kMaxGroups * (kMaxDataBlocks + kMaxParityBlocks);
static_assert(kMaxPieces < Arrivals::kWindow);

// Bytes that are not cleared first: an honest peer overwrites them all, and the pages that a
// dishonest one only claims are never touched.
using Buffer = std::unique_ptr<char[]>;

// The datagrams of one message, end to end.
class Burst {
 public:
  // `first` gives the first sequence number and the loss to report. The message's size must have
  // just been computed, and be the layout's.
  Burst(const Envelope& message, const Layout& layout, Header first);

  [[nodiscard]] std::string_view bytes() const { return {bytes_.get(), size_}; }

 private:
  std::size_t size_;
  Buffer bytes_;
};

class Assembly {
 public:
  Assembly(Sequence first, const Layout& layout);

  // Takes each piece at most once. Returns true when message() is whole.
  bool add(std::size_t index, std::string_view bytes);

  [[nodiscard]] bool has(std::size_t index) const { return present_[index]; }
  [[nodiscard]] std::string_view message() const { return {bytes_.get(), layout_.message_bytes}; }
  [[nodiscard]] Sequence first() const { return first_; }
  [[nodiscard]] const Layout& layout() const { return layout_; }

 private:
  Sequence first_;
  Layout layout_;
  Buffer bytes_;
  std::bitset<kMaxPieces> present_;
  std::array<std::uint8_t, kMaxGroups> present_in_group_{};
  std::size_t whole_groups_ = 0;
};

}  // namespace leash::wire
