#include "io/list_transfer.h"

#include <utility>

#include "config/document.h"
#include "io/withdrawals.pb.h"

namespace leash::io {
namespace {

// No datagram of a node begins so: see wire/datagram.h.
constexpr std::string_view kListTag = "\xff\xff\xff\xff\xff\xfflist";
constexpr std::size_t kListPieceBytes = 1024;
constexpr Duration kOfferPeriod = 1s;

std::string tagged(const ListPiece& piece) {
  return std::string(kListTag) + piece.SerializeAsString();
}

std::string piece_of(const WithdrawalList& list, std::size_t offset, std::size_t bytes) {
  ListPiece piece;
  piece.set_id(list.id);
  piece.set_rank(list.rank);
  piece.set_size(list.sealed.size());
  piece.set_offset(offset);
  piece.set_bytes(list.sealed.substr(offset, bytes));
  return tagged(piece);
}

}  // namespace

bool ListTransfer::is_its(std::string_view datagram) { return datagram.starts_with(kListTag); }

std::string ListTransfer::offer(Instant now, const WithdrawalList& own) {
  if (own.sealed.empty() || now < next_offer_) return {};
  const bool first = std::exchange(next_offer_, now + kOfferPeriod) == Instant::min();
  return piece_of(own, 0, first ? kListPieceBytes : 0);
}

ListTransfer::Outcome ListTransfer::take(std::string_view datagram, const WithdrawalList& own,
                                         const Wanted& wanted) {
  datagram.remove_prefix(kListTag.size());
  ListPiece piece;
  if (!piece.ParseFromArray(datagram.data(), static_cast<int>(datagram.size()))) return {};
  if (piece.asks()) {
    if (piece.id() != own.id || piece.offset() >= own.sealed.size()) return {};
    return {.reply = piece_of(own, piece.offset(), kListPieceBytes)};
  }
  // A list is shorter than its keyring.
  const bool wants = piece.size() <= config::kMaxFileBytes && wanted(piece.id(), piece.rank());
  if (std::exchange(coming_id_, piece.id()) != piece.id() || !wants) std::string().swap(coming_);
  // A piece that came twice gets no answer, or all that follow it would come twice.
  if (!wants || (!piece.bytes().empty() && piece.offset() != coming_.size())) return {};
  coming_ += piece.bytes();
  if (coming_.size() >= piece.size()) {
    return {.whole = WithdrawalList{piece.id(), piece.rank(), std::exchange(coming_, {})}};
  }
  ListPiece ask;
  ask.set_asks(true);
  ask.set_id(piece.id());
  ask.set_offset(coming_.size());
  return {.reply = tagged(ask)};
}

}  // namespace leash::io
