// Cuts a large message into pieces, and puts it together again.
#pragma once

#include <array>
#include <bitset>
#include <memory>
#include <string>
#include <string_view>

#include "wire/messages.pb.h"
#include "wire/transport/datagram.h"

namespace leash::wire {

inline constexpr std::size_t kMaxGroups = kMaxMessageBytes / kPieceBytes / kMaxDataBlocks + 1;
inline constexpr std::size_t kMaxPieces = kMaxGroups * (kMaxDataBlocks + kMaxParityBlocks);
static_assert(kMaxPieces < Arrivals::kWindow);

// Random loss seldom takes so many datagrams in a row. A full queue does.
inline constexpr std::size_t kOverflowingRun = 3;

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

// The parts of one message, parity included, end to end and with no headers. Its size must have
// just been computed, and be the layout's.
std::string cut_into_parts(const Envelope& message, const Layout& layout);

// Which pieces of a message have come.
class Attendance {
 public:
  explicit Attendance(const Layout& layout) : layout_(layout) {}

  // Takes each piece at most once. True if its group has just enough now.
  bool add(std::size_t index);

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] const std::bitset<kMaxPieces>& present() const { return present_; }
  [[nodiscard]] bool is_enough() const { return whole_groups_ == layout_.groups(); }

 private:
  Layout layout_;
  std::bitset<kMaxPieces> present_;
  std::array<std::uint8_t, kMaxGroups> present_in_group_{};
  std::size_t whole_groups_ = 0;
};

class Assembly {
 public:
  // `first` is the sequence number of a burst's first piece, or the number of a message in parts.
  Assembly(Instant now, Sequence first, const Layout& layout);

  // Takes each piece at most once. Returns true when message() is whole.
  bool add(Instant now, std::size_t index, std::string_view bytes);

  [[nodiscard]] bool has(std::size_t index) const { return pieces_.present()[index]; }
  [[nodiscard]] std::string_view message() const { return {bytes_.get(), layout().message_bytes}; }
  [[nodiscard]] Sequence first() const { return first_; }
  [[nodiscard]] const Layout& layout() const { return pieces_.layout(); }
  [[nodiscard]] Instant began() const { return began_; }
  // When its newest piece came.
  [[nodiscard]] Instant grew() const { return grew_; }
  // It lacks its end or half of its pieces, which random loss seldom explains.
  [[nodiscard]] bool seems_cut_short() const;

  bool judged = false;  // Whether it was cut short.

 private:
  Sequence first_;
  Attendance pieces_;
  Instant began_;
  Instant grew_;
  Buffer bytes_;
};

}  // namespace leash::wire
