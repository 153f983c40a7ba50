# An archive that died before listing a segment said that the robot was killed there

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** The archive was killed, or its disk filled, between naming a segment and writing the manifest. `log
at` then said of any later time that the robot had been killed, with exit status 0.

**Cause.** A last segment that the manifest lacks was taken for one that was copied in by hand.

**Fix.** An empty file says that the robot sent it, until the manifest does. A reader looks at the two in the reverse
order, so it also misses neither while the archive runs.

**Test.** `Archiving.ACrashNeverMakesASegmentThatCamePassForTheLogsEnd`.

**Cost.** One more file is made and removed for each segment.
