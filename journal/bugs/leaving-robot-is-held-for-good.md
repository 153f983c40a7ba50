# A robot that was blocked beside a held area is held as it leaves

Area: orders. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** A robot was blocked through 0.7 m of commands, 0.85 m from a held area, and stopped. It then drove away, and was held after 0.38 m.

**Cause.** After such a stop, the doubt about its place grows both by what it drives and by how far its position moves. For a sound localiser those are the same metres.

**Fix.** None. Counting only the greater of the two failed `Whereabouts.StrayPositionsFreeNoRobotThatStandsWithAStuckOne`, since noise then hides what a stuck robot drives.

**Test.** `tests/known-bugs/suites/leaving-robot-is-held-for-good.py`, which is expected to fail.
