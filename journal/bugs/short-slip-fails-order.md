# A slip of one second failed a VDA 5050 order

Area: orders. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A robot's wheels slipped through 0.9 m of commands. Its order failed with `orderStuck`, which spoke of 2.1 m.

**Cause.** The count began at the oldest place that the commands had left, although the position had soundly moved on from there.

**Fix.** It begins at the oldest place from which the position has not moved, has turned back, or was ever stuck.

A first fix lacked that last case. A stuck position that shifted once then began the count anew, and a robot drove 5.2 m into a held area. A model testing the fix found that.

**Test.** `Whereabouts.AShortSlipCountsNoneOfTheSoundWayBeforeIt` and `ButAStuckPositionThatShiftsOrDriftsKeepsItsCount`.
