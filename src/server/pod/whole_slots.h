// With no batches to fill and no other site to share with, a frame does best to wait at its relay,
// which sees every pod's idle slots and has the newest frame. Such a pod lends whole slots, as a
// lone GPU does. On credit, a slow model would drive less far (journal/pods.md).
#pragma once

#include <algorithm>
#include <ranges>

#include "server/lender.h"
#include "server/pod/tab.h"

namespace leash::server {

struct WholeSlots {
  WholeSlots(Borrowers& borrowers, int most, std::uint64_t seed)
      : loans(most), lender(borrowers, loans, seed) {}

  [[nodiscard]] int lent_to(const Borrower& relay) const {
    return static_cast<int>(std::ranges::count(loans, relay.link(), &Slot::lent_to));
  }

  // In a pod that has so many `idle` slots, and whose usual `call` takes so long.
  void describe(Instant now, const Borrower& to, const Tab& tab, int idle, Duration call,
                wire::Offer& offer) const {
    if (!offer.serving()) return;
    offer.set_lent(lent_to(to));
    offer.set_free(std::clamp(lent_to(to) - static_cast<int>(tab.held.size()), 0, idle));
    auto& frees = *offer.mutable_frees_in_us();
    for (const Instant began : std::views::values(tab.held)) {
      if (began != kNever && now < began + call) frees.Add(wire::to_wire(began + call - now));
    }
    for (const Instant began : std::views::values(tab.held)) {
      if (began == kNever && !frees.empty())
        *std::ranges::min_element(frees) += wire::to_wire(call);
    }
  }

  Slots loans;  // They hold no calls.
  Lender lender;
};

}  // namespace leash::server
