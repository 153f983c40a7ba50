// Who gets a slot. Every server decides alone, from the levels that relays report, so moves are
// random and rare enough that thousands of servers deciding at once do not overshoot.
#pragma once

#include <span>

#include "base/random.h"
#include "server/borrower.h"

namespace leash::server {

inline constexpr Duration kLendingPeriod = 100ms;

// The relay that should hold a slot which `holder` has now; none if no relay can borrow.
// Call it once for each slot every kLendingPeriod.
LinkId choose_borrower(Instant now, std::span<const Borrower> borrowers, LinkId holder,
                       Random& random);

// Tells each relay what all of them pay and spend. They then act as one market, whichever of them
// holds a slot.
void quote_market(Instant now, std::span<const Borrower> borrowers, wire::Offer& offer);

// Whether the relay's robots get clearly less of the pool than the others' do. Its idle slots then
// wait for it: a relay that hears few servers cannot win back elsewhere what others take from it.
bool is_underserved(Instant now, std::span<const Borrower> borrowers, LinkId relay);

}  // namespace leash::server
