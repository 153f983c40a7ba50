# A log whose oldest segment was emptied was called intact

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** 200 of 314 commands were lost, and every reader exited with 0.

**Cause.** A log may begin anywhere, since old segments are deleted. That excuse held until the first readable batch,
even after files that gave none.

**Fix.** It holds only for the first file that is there.

**Test.** `Damaged.ByAnOldestSegmentThatIsEmptied`.

**Cost.** Nothing measurable.
