# A hold waited for ten syncs, so a crash a second later lifted it

Area: orders. Status: fixed.

**Found by** a model testing bases and the robot library.

**How it showed.** With syncs of 200 ms, a program set a limit and then a hold, and was killed 1 s later. The next run drove 1.4
m.

**Cause.** One pass saved every file in both folders, and a restraint that came meanwhile waited for the next pass.

**Fix.** A stricter restraint is written first, to a folder that is ready, and the pass looks for one between its syncs. The list
of other owners' restraints has a draft that is made ahead, and a restart reads that draft too. `restraints.id` is gone, which
cost six syncs and served only a return to 0.3.0.

**Test.** `RestraintsTest.AHoldWaitsForNoOtherFile`, `AKillBeforeTheListIsRenamedLiftsNothing`.
