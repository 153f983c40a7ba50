# One robot at a partitioned relay kept the only slot

Area: pacing. Status: fixed.

**Found by** a model checking a fleet's record against the promises. Eleven robots fell from 1.00 to 0.08 m/s, with the
slot 7% busy.

**Cause.** A relay with any robot never gave up its last slot, and the other books only slots that it holds.

**Fix.** A slot that would idle for over half of its time is surplus, even the last. Its old holder drives on the time
that is offered as spare.

**Test.** `Placement.OneRobotDoesNotKeepTheOnlySlotFromAFleet`.
