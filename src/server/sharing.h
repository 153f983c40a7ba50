// Which site gets a shared server's slot. lending.h chooses among the relays of one site.
//
// A site is first owed its reserve, and half of what it wants of its plan. Beyond that, slots go to
// whichever holds the least of what it wants, but wanting more than its plan counts for nothing.
// Only a relay can count what it holds. So when two say that they are owed a slot, the server goes
// by its own record, and no lie can keep a site from its turn.
#pragma once

#include "server/borrower.h"
#include "server/sites.h"

namespace leash::server {

// LinkedSite::lately_lent fades over this long.
inline constexpr Duration kLoansRememberedFor = 10s;

// What a slot can do for that relay, if a near one does 1.
double worth_to(const Borrower& relay);

// The chance that a slot should pass to `asker`, whose Need has just come, from a relay of another
// site. The `holder` is null if the slot is not lent.
double chance_between_sites(Instant now, const Borrower* holder, const Borrower& asker);

// The chance that a slot should be taken from a `holder` whose site is over its cap.
double chance_of_recall(const Borrower& holder);

}  // namespace leash::server
