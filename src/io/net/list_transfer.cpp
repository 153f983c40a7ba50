#include "io/net/list_transfer.h"

#include <algorithm>
#include <utility>

#include "config/document.h"
#include "keys/withdrawals.pb.h"

namespace leash::io {
namespace {

// No datagram of a node begins so: see wire/transport/datagram.h.
constexpr std::string_view kListTag = "\xff\xff\xff\xff\xff\xfflist";
constexpr std::size_t kListPieceBytes = 1024;
// Once both ends know that they have the same list. This saves a large relay a twelfth of its
// messages.
constexpr Duration kAgreedOffersPutOff = 15s;

std::string tagged(const ListPiece& piece) {
  return std::string(kListTag) + piece.SerializeAsString();
}

ListPiece piece_of(const WithdrawalList& list, std::size_t offset, std::size_t bytes,
                   bool more = false) {
  ListPiece piece;
  piece.set_more(more);
  piece.set_id(list.id);
  piece.set_rank(list.rank);
  piece.set_size(list.sealed.size());
  piece.set_offset(offset);
  piece.set_bytes(list.sealed.substr(offset, bytes));
  return piece;
}

}  // namespace

bool ListTransfer::is_its(std::string_view datagram) { return datagram.starts_with(kListTag); }

std::string ListTransfer::knock() { return tagged(piece_of({.sealed = "?"}, 0, 0)); }

std::string ListTransfer::receipt(std::uint64_t id) {
  ListPiece piece;
  piece.set_taken(id);
  return tagged(piece);
}

std::string ListTransfer::offer(Instant now, const WithdrawalList& own) {
  if (std::exchange(own_id_, own.id) != own.id) offer_gap_.clear();
  const bool first = offer_gap_.is_clear();
  const bool agreed = coming_id_ == own.id && !own.sealed.empty();
  const bool settled = agreed && peer_agreed_ && offer_gap_.is_longest();
  if (!first && now < next_offer_ + (settled ? kAgreedOffersPutOff : 0s)) return {};
  next_offer_ = now + offer_gap_.lengthen();
  ListPiece piece = piece_of(own, 0, first ? kListPieceBytes : 0);
  piece.set_agreed(agreed);
  return tagged(piece);
}

ListTransfer::Outcome ListTransfer::take(std::string_view datagram, const WithdrawalList& own,
                                         std::size_t pieces_at_once, const Wanted& wanted) {
  datagram.remove_prefix(kListTag.size());
  ListPiece piece;
  if (!piece.ParseFromArray(datagram.data(), static_cast<int>(datagram.size()))) return {};
  if (piece.taken() != 0) {
    has_receipt_ |= piece.taken() == own.id;
    return {};
  }
  if (piece.asks()) {
    if (piece.id() != own.id || piece.offset() >= own.sealed.size()) return {};
    const std::size_t end =
        std::min(piece.offset() + pieces_at_once * kListPieceBytes, own.sealed.size());
    Outcome outcome;
    for (std::size_t at = piece.offset(); at < end; at += kListPieceBytes) {
      outcome.replies.push_back(
          tagged(piece_of(own, at, kListPieceBytes, at + kListPieceBytes < end)));
    }
    return outcome;
  }
  peer_agreed_ = piece.agreed();
  // A list is shorter than its keyring.
  const bool wants = piece.size() <= config::kMaxFileBytes && wanted(piece.id(), piece.rank());
  if (std::exchange(coming_id_, piece.id()) != piece.id() || !wants) std::string().swap(coming_);
  // A piece that came twice gets no answer, or all that follow it would come twice.
  if (!wants || (!piece.bytes().empty() && piece.offset() < coming_.size())) return {};
  if (piece.offset() == coming_.size()) coming_ += piece.bytes();
  if (coming_.size() >= piece.size()) {
    return {.whole = WithdrawalList{piece.id(), piece.rank(), std::exchange(coming_, {})}};
  }
  if (piece.more()) return {};
  ListPiece ask;
  ask.set_asks(true);
  ask.set_id(piece.id());
  ask.set_offset(coming_.size());
  return {.replies = {tagged(ask)}};
}

}  // namespace leash::io
