# A site whose calls all failed took four times its plan

Area: sites. Status: fixed.

**Found by** a model testing shared pools.

**Cause.** Useless slots count as not held, so the site was owed more for ever.

**Fix.** A site that holds over one useless slot wants none of a useless server.

**Test.** `Loans.ASiteWhoseCallsAllFailLeavesThePoolToOthers`.
