# A driving robot behind an unseen relay was called silent

Area: status. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A robot had a local stop of 3 s as the watcher lost its relay. After 35 s of driving it was a fault.

**Cause.** The watcher kept every halted robot of an unseen relay, and its silence grew.

**Fix.** A brief stop is no trouble there, as in the verdict. A robot that was in real trouble stays in the finding,
as out of sight and not known to be well.

**Test.** `Absence.ARobotInABriefStopIsLeftOutWithItsUnseenRelay`, and the one after it.
