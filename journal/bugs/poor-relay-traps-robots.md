# A poorly served relay sent its robots to one that they could not use

Area: relay choice. Status: fixed.

**Found by** a model reviewing the fix for poorly served relays. With 15 ms more to the servers, and 150 ms from the
robots to the standby, the fleet moved there and stood for good.

**Cause.** Such a relay called itself scant, and a welcome outranks all that a robot has measured itself.

**Fix.** It only gives up its place. A robot follows places unless its own race says otherwise.

**Test.** `Placement.ButNotForOneThatTheyReachBadly`.
