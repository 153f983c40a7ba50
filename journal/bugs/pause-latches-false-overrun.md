# A pause left a false fault of the base that only a person could clear

Area: bases. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** The program that read the encoders was paused for a second at 0.8 m/s. On waking, the robot halted
because its base had run too fast.

**Cause.** The first readings were a mean that still held the old speeds, and were judged against the commands of the
last 200 ms: none.

**Fix.** After a gap in the readings, they may show the commands from before it for one `lag_ms`.

**Test.** `FollowingCheck.AMeanThatWasPausedMayShowItsOldSpeedsButARunawayIsStillFound`.

**Cost.** A base that runs on through such a gap is found one `lag_ms` later.
