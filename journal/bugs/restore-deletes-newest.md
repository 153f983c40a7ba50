# A restored backup made retention delete the newest records

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** A backup was copied into the folder of a robot that had driven on a new disk. At the next start,
the drive of five seconds before was deleted as a day old.

**Cause.** Retention and the writer both took the order of segment numbers for the order of time.

**Fix.** Both use the readers' history. Running counts toward a segment's age only if the log proves it later: the
same boot, a boot that names it, or the running boot after it first saw the file. A boot names every boot in the
folder that none follows, so that both lines age from then on. Only an unbroken run of the oldest is deleted.

**Test.** `KeepingDays.CountsNoRestoredRunningAsLaterAndInTimeDeletesBoth` and
`KeepingDays.InTimeDeletesWhatWasRestoredUnderARunningRobot`.

**Cost.** The last `keep_days` of a restored backup stay for up to `keep_days` more. Each round reads the first block
of each boot.

The case that first showed it aged the old disk by a suspend of 25 hours, and checks that this made a segment old enough
to go. [A suspend no longer counts](suspend-counts-as-running.md), so no build can pass both. It was rerun with a day of
written running in place of the suspend.
