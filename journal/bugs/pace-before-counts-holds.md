# A fault seemed to speed the fleet up

Area: status. Status: fixed.

**Found by** a model that simulated a hold from 12 to 22 s, and a fault at 24 s.

**How it showed.** The report gave 1.5 m/s before and 6.1 during a fault that cost 26 m.

**Cause.** The pace before was that of the last ten seconds, whatever they held.

**Fix.** It is that of the last ten seconds outside the warm-up, holds and limits. An order that outlasts the spell binds both paces, so only seconds under that order count.

**Test.** `SmallFaultCosts.ThePaceBeforeLeavesOutTheWarmUpAndOrdersThatHaveEnded`.
