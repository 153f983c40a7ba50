# Pruning a swapped board's segments of 0.3.0 read as damage

Area: logs. Status: fixed.

**Found by** a model attacking the logs' fixes.

**How it showed.** A board's last boot reaches the archive only when the board is back, so it is listed after later
ones. Deleting the oldest segments gave "archived, and missing".

**Cause.** Only a line's time shows that such a boot was the oldest, and 0.3.0 wrote none.

**Fix.** The archive completes old lines from the segments, 32 in each call of the robot. That also makes later damage
to those boots' ends show. If a segment goes before its line is complete, nothing can tell, and the finding says that it
may have been the oldest.

**Test.** `ReplacedDisk.ASwappedBoardsOldestArePrunedThoughAnOlderArchiveListedThem`.

**Cost.** Each old boot's last segment is read once.
