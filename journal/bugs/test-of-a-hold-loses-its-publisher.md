# A test of ROS holds failed on a crowded machine

Area: orders. Status: fixed.

**Found by** two runs of the tests.

**How it showed.** `BridgeTest.AHoldOutlastsARestartThoughAnotherNodeLatchedFalseBefore` failed twice, and then once in 40 copies on one core.

**Cause.** Its publisher left as soon as the hold had changed. After a stall the bridge had not yet learnt that this was its last message, and rightly stopped for an order that may have been lost.

**Fix.** The publisher stays while the bridge runs. A failed test of the bridge now prints what the bridge said.

**Test.** That test.

**What remains.** With 33 copies on each core, one of 100 still failed. Its lift came seconds late, and was rightly passed over as old.
