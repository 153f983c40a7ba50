# A wrong clock hid deleted drives and a lost boot

Area: logs. Status: replaced by [log-verdicts.md](../log-verdicts.md).

**Found by** a model testing the logs, with random histories.

**How it showed.** When the oldest boot had no time, or one that was behind, a deleted drive was "no record", with exit
0. When the boot after a lost one was behind, it was put first, and the archive was "intact".

**Cause.** Each boot was placed by its own clock alone.

**Fix.** A recap notes when the boot before ended, and a boot is never placed earlier. Deleted time runs to the first
boot whose clock was set. A listed boot is not taken as pruned while the one that it continues is there. A boot of 0.3.0
whose clock was set but behind can still hide deleted time.

**Test.** `LogAt.ADeletedBootEndedByItsLastClock`,
`LogAt.ADeletedDriveIsUnknownWhateverTheOldestBootsClock` and
`ReplacedDisk.ALostBootShowsThoughTheNextOnesClockIsBehind`.

**Cost.** Nine bytes in each recap.
