// Carries a WithdrawalList over a link, beside the node's own datagrams. The holder offers it now
// and then. Whoever wants it asks for one piece after another, and after a loss goes on at the next
// offer.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "io/withdrawals.h"

namespace leash::io {

// One end of one link.
class ListTransfer {
 public:
  // Of a list, by its id and rank.
  using Wanted = std::function<bool(std::uint64_t, std::uint64_t)>;
  struct Outcome {
    std::string reply;
    std::optional<WithdrawalList> whole;
  };

  static bool is_its(std::string_view datagram);

  // A datagram, if one is due. The first has a piece, which is the whole of most lists.
  std::string offer(Instant now, const WithdrawalList& own);
  Outcome take(std::string_view datagram, const WithdrawalList& own, const Wanted& wanted);

 private:
  Instant next_offer_ = Instant::min();
  std::uint64_t coming_id_ = 0;
  std::string coming_;
};

}  // namespace leash::io
