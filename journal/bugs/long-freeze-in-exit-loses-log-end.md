# A long pause in a clean exit dropped the rest of the log

Area: logs. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** A robot that was paused for 2.5 s in its exit's brake logged no brake, freeze or end. The audit then passed it.

**Cause.** An exit gives up on a dead disk after 2 s, and the pause used those up.

**Fix.** It counts twenty waits of 100 ms. A pause of any length uses up one.

**Test.** `PilotTest.ALongFreezeInAnExitLosesNoneOfTheLog`.

**Cost.** None.
