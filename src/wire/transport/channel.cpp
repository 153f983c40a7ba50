#include "wire/transport/channel.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <string>
#include <utility>

#include "wire/stamp.h"

namespace leash::wire {
namespace {

// Past this, a newer message pushes out the one begun longest ago. All rows of a batch may be
// unfinished at once, if their short last pieces overtake the rest.
constexpr std::size_t kMostPiecesHeld = 3 * kMaxPieces;
constexpr Duration kStalledAfter = 30ms;
constexpr Duration kSlowBurst = 25ms;  // Between its receipts.
constexpr Duration kAbandonedAfter = 3s;

Channel::Received parse(std::string_view bytes, Envelope& message) {
  const bool parsed = message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  return parsed ? Channel::Received::kMessage : Channel::Received::kMalformed;
}

}  // namespace

void Channel::give_up_oldest() {
  judge(assemblies_.front());
  assemblies_.erase(assemblies_.begin());
  network_->count_incomplete();
}

void Channel::judge(Assembly& assembly) {
  if (assembly.layout().in_parts || std::exchange(assembly.judged, true)) return;
  if (assembly.seems_cut_short()) ++cut_short_;
}

void Channel::make_room(const Layout& layout) {
  std::size_t pieces = layout.pieces();
  for (const Assembly& assembly : assemblies_) pieces += assembly.layout().pieces();
  while (pieces > kMostPiecesHeld) {
    pieces -= assemblies_.front().layout().pieces();
    give_up_oldest();
  }
}

void Channel::describe(Instant now, Intake& intake) {
  while (!assemblies_.empty() && now - assemblies_.front().grew() > kAbandonedAfter) {
    give_up_oldest();
  }
  for (Assembly& assembly : assemblies_) {
    if (now - assembly.grew() > kStalledAfter) judge(assembly);
  }
  intake.set_cut_short(cut_short_);
  intake.set_spread_us(to_wire(spread_));
}

Arrivals::Order Channel::note(const Header& header) {
  const Arrivals::Order order = arrivals_.note(received_ = header.sequence);
  if (order == Arrivals::Order::kNewest) path_.set_loss(header.loss);
  if (!assemblies_.empty() && !assemblies_.front().layout().in_parts &&
      arrivals_.forgotten(assemblies_.front().first())) {
    give_up_oldest();
  }
  return order;
}

void Channel::send_receipt(Sequence newest) {
  std::uint64_t arrived = 0;
  for (Sequence age = 0; age < kReceiptCovers; ++age) {
    if (arrivals_.has(newest - age)) arrived |= std::uint64_t{1} << age;
  }
  Envelope message;
  message.mutable_receipt()->set_newest(newest);
  message.mutable_receipt()->set_arrived(arrived);
  send(message);
}

Channel::Received Channel::receive_piece(Instant now, const Header& header, std::string_view bytes,
                                         Envelope& message) {
  const Piece& piece = *header.piece;
  const bool is_part = piece.layout.in_parts;
  const auto first = is_part ? piece.number : static_cast<Sequence>(header.sequence - piece.index);
  bool opens = !is_part && arrivals_.none_of(first, piece.layout.pieces());
  if (note(header) == Arrivals::Order::kRepeatedOrForgotten) return Received::kNothingYet;
  if (is_part) {
    if (!begun_) begun_ = std::make_unique<Arrivals>();
    opens = begun_->note(first) != Arrivals::Order::kRepeatedOrForgotten;
    if (piece.wants_receipt) send_receipt(header.sequence);
  }

  auto assembly = std::ranges::find_if(assemblies_, [&](const Assembly& each) {
    return each.first() == first && each.layout().in_parts == is_part;
  });
  if (assembly == assemblies_.end()) {
    // Earlier pieces came, so the message has been delivered or given up.
    if (!opens) return Received::kNothingYet;
    make_room(piece.layout);
    assembly = assemblies_.emplace(assemblies_.end(), now, first, piece.layout);
  }
  if (assembly->layout() != piece.layout) return Received::kMalformed;
  if (assembly->has(piece.index)) return is_part ? Received::kNothingYet : Received::kMalformed;
  if (!assembly->add(now, piece.index, bytes)) {
    if (!is_part && now - kSlowBurst >= std::max(assembly->began(), reassured_)) {
      reassured_ = now;
      send_receipt(header.sequence);
    }
    return Received::kNothingYet;
  }
  took_ = now - assembly->began();
  spread_ = is_part ? 0s : took_;
  const Received received = parse(assembly->message(), message);
  assemblies_.erase(assembly);
  return received;
}

void Channel::send(std::span<const Part> parts) {
  if (parts.empty()) return;
  std::string datagrams(parts.size() * kMaxDatagramBytes, '\0');
  for (std::size_t i = 0; i < parts.size(); ++i) {
    const auto& [piece, bytes] = parts[i];
    char* const datagram = &datagrams[i * kMaxDatagramBytes];
    write_header({.sequence = next_sequence_++, .loss = inbound_loss(), .piece = piece}, datagram);
    bytes.copy(datagram + kPartHeaderBytes, piece.layout.piece_bytes());
  }
  network_->send(link_, datagrams);
}

void Channel::send(const Envelope& message) {
  const std::size_t size = message.ByteSizeLong();
  if (size > kMaxMessageBytes) return;
  const Header header{.sequence = next_sequence_, .loss = inbound_loss()};
  if (size <= kMaxWholeBytes) {
    std::array<char, kMaxDatagramBytes> datagram;
    write_header(header, datagram.data());
    message.SerializeWithCachedSizesToArray(
        reinterpret_cast<std::uint8_t*>(&datagram[kWholeHeaderBytes]));
    ++next_sequence_;
    network_->send(link_, {datagram.data(), kWholeHeaderBytes + size});
    return;
  }
  Layout layout{.message_bytes = size};
  layout.parity_per_group = parity_needed(layout.data_pieces_in(0), outbound_loss());
  next_sequence_ += layout.pieces();
  network_->send(link_, Burst(message, layout, header).bytes());
}

Channel::Received Channel::receive(Instant now, std::string_view datagram, Envelope& message) {
  const std::optional<Header> header = read_header(datagram);
  if (!header) return Received::kMalformed;
  datagram.remove_prefix(header->size());
  if (header->piece) return receive_piece(now, *header, datagram, message);
  note(*header);
  return parse(datagram, message);
}

std::uint32_t checksum(std::string_view bytes) {
  // The library only reads the bytes.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~0U);
}

}  // namespace leash::wire
