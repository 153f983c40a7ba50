# A clock that was ahead in a disk's last boot hid the time between two disks

Area: logs. Status: fixed.

**Found by** a model testing the last fixes to the logs.

**How it showed.** A board's last archived boot had its clock an hour ahead. It drove once more with the archive down, and was
replaced. An export of that drive had no rows, and exited with 0.

**Cause.** Disks are put in order by their clocks, so that boot came last. The one before it had a successor, and so passed for
no disk's end, though the new disk's first boot came next.

**Fix.** The time after a boot is known only if the very next boot in that order began on its folder.

**Test.** `LogAt.AClockThatWasAheadInADisksLastBootHidesNoTimeBetweenDisks`.

**Cost.** Where boards are swapped back and forth, a question about any of those changes exits with 1.
