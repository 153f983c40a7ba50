# A site that missed a region's hold, or joined later, drove on, and status was well

Area: orders. Status: open.

**Found by** a model testing orders.

**How it showed.** Its robots drove for as long as they were watched.

**Cause.** An order was tried once at each site, and nobody compared the sites.

**Fix.** An order says whether it is for the whole region. Status shows a fault for a site that lacks such an order.
`leash order repeat` copies it under its id, and a watcher with a key does that by itself for holds and limits. Copying
lifts and models too was rejected: one stolen relay could then free or steer the whole region. What remains is that such
a site drives until the copy comes. It could only avoid that by standing whenever it is cut off from the control room. A
new site could wait for its first comparison, which is not built.

**Test.** `test_a_site_that_joins_under_a_hold_is_a_fault_until_the_hold_is_taken_there`.
