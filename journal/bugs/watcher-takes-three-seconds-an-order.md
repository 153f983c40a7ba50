# The watcher took 3 s for each order

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** A hold reached a site with one dead relay after half a minute, behind ten limits.

**Cause.** Each copy waited for a durability that could not come.

**Fix.** Holds go first, and no copy waits for a relay that is not heard.

**Test.** `RollCall.WaitsForNoDeadRelayWithACopyThatNobodyAskedFor`.
