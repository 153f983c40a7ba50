# Swapped boards still misled readers of an archive

Area: logs. Status: fixed.

**Found by** a model attacking the fixes to the log.

**How it showed.** After a spare board and back, deleting the oldest segments made `verify` report damage. With no
battery clock, short boots of different boards also read out of order.

**Cause.** A board sends its last boot only when it is back, so the manifest lists that after later ones, and only a
prefix of the manifest could be deleted. A boot was dated by its first anchor, from before its clock was set.

**Fix.** The manifest has each boot's last time. One that is older than the oldest left, and continues a deleted one
or begins a disk, was deleted on purpose. Where the order rests on times, a boot of one segment is dated by its end.

**Test.** `RandomLifetime.OnBoardsThatAreSwappedReadsInOrderAndCanBePruned`.

**Cost.** In a folder of several disks, each listing reads the boots of one segment whole. Lines that 0.3.0 wrote have
no time, so they can still raise this alarm, until the spare's segments are deleted too.
