# A log that was restored onto a new disk brought back an old pin

Area: orders. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A withdrawn version drove 2.8 m in 6 s.

**Cause.** Notes' numbers began again at 1 on a new disk, so the old disk's pin passed for the later.

**Fix.** A number's upper half names its series, which is drawn anew when there is no second copy. Copies of two series
with different texts cannot be read, so the robot stands until its next pin. Taking the second copy would be wrong when
that is the restored one. A second copy that goes back to a backup keeps its series: see [the next fix](later-backup-undoes-new-pin.md).

**Test.** `RestraintsTest.APinFromAReplacedDiskNeverPassesForTheLater`.
