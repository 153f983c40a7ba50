# More pins than slots kept a site over its cap

Area: sites. Status: fixed.

**Found by** a model testing shared pools.

**Cause.** Each pin with no slot offered to trade another's last, so trades never ended.

**Fix.** Only the pin that has waited longest may do so, and only 4 s after the last such trade.

**Test.** `Loans.PinsTakeTurnsUnderACap`.
