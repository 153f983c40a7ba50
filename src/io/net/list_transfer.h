// Carries a WithdrawalList over a link, beside the node's own datagrams. The holder offers it now
// and then. Whoever wants it asks for the next pieces until it has all. If a request or its last
// piece is lost, it goes on at the next offer.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/backoff.h"
#include "keys/withdrawals.h"

namespace leash::io {

// One end of one link.
class ListTransfer {
 public:
  // Of a list, by its id and rank.
  using Wanted = std::function<bool(std::uint64_t, std::uint64_t)>;
  struct Outcome {
    std::vector<std::string> replies;
    std::optional<WithdrawalList> whole;
  };

  static bool is_its(std::string_view datagram);

  // Offers a list that nobody has. A relay asks for that, and so has cause to offer its own.
  static std::string knock();

  // Says that the peer's list has been taken.
  static std::string receipt(std::uint64_t id);
  [[nodiscard]] bool has_receipt() const { return has_receipt_; }

  // A datagram, if one is due. The first for each list has a piece, which is the whole of most
  // lists. An empty list says that the holder has none.
  std::string offer(Instant now, const WithdrawalList& own);
  Outcome take(std::string_view datagram, const WithdrawalList& own, std::size_t pieces_at_once,
               const Wanted& wanted);

 private:
  Instant next_offer_ = Instant::min();
  // Offers come quickly at first, since a relay may have just been restored.
  Backoff offer_gap_{50ms, 1s};
  std::uint64_t own_id_ = 0;
  std::uint64_t coming_id_ = 0;
  bool peer_agreed_ = false;
  bool has_receipt_ = false;
  std::string coming_;
};

}  // namespace leash::io
