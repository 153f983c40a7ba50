# A site at its cap kept a replica whose plans were wrong

Area: sites. Status: fixed.

**Found by** a model testing shared pools.

**Cause.** Only another server's answer shows whether the server or the robot is at fault, and the cap allowed no other.

**Fix.** While no robot can be served, a shared server that has failed for 2 s counts as useless, so the site trades it.

**Test.** `Loans.ASiteAtItsCapTradesAServerWhosePlansAreInvalid`.
