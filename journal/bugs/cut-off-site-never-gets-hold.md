# A site that missed a region's hold, or joined later, drove on, and status was well

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** Its robots drove for as long as they were watched.

**Cause.** An order was tried once at each site, and nobody compared the sites.

**Fix.** An order says whether it is for the whole region. Status shows a fault for a site that lacks such an order.
`leash order repeat` copies it under its id, and a watcher with a key does that by itself for holds and limits. Copying
lifts and models too was rejected: one stolen relay could then free or steer the whole region. A new site's keyring
makes its relays give a plain hold, which the watcher lifts once that site has every order. So no new kind of waiting
was needed, and the lift outlasts restarts like any other.

**Test.** `test_a_site_that_joins_under_a_hold_is_a_fault_until_the_hold_is_taken_there`.

**Cost.** A new site stands until the watcher or an operator lifts its hold. A site that was cut off still drives until
the copy comes, and without a watcher's key only an operator brings that. The site could only avoid this by standing
whenever its line is down.
