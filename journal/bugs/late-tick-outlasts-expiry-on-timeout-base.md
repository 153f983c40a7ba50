# A late tick on a slow link carried a plan past its age limits

Area: bases. Status: fixed.

**Found by** a model that held P1 to the 12 ms that P3 allows the link of a base that only knows a timeout.

**How it showed.** In virtual time, a lease's last tick ran 12 ms late, its command took 12 ms to arrive, and no other followed. The base would keep to the plan for up to
4 ms past the frame's expiry, or 12 after a longer stall. A stall between a plan's first decision and its write could likewise start the plan up to 12 ms too old.

**Cause.** Such a command was sent until the moment by which it had to arrive.

**Fix.** A plan's command is sent only while the link has its time. A tick that is later brakes, or starts no plan. If the stall came after the decision, the loop decides
again, so that it still costs no tick. Ending each lease 4 ms sooner would have done that too, but would cost metres with no stall.

**Test.** `MotorLoopTest.NoStallAndSlowLinkCarryAPlanPastItsAgeOnATimeoutBaseOrCostATick`.
