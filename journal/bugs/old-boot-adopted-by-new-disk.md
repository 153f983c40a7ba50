# A pruned first boot of 0.3.0 was taken to follow a new disk's boot

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** An export gave the old boot after the new one, and said that its first records were missing.

**Cause.** A boot of format 1 that names none before it was joined to whichever had the number before its oldest
segment.

**Fix.** That holds only if the segment is the boot's first.

**Test.** `ReplacedDisk.APrunedFirstBootDoesNotFollowTheNextDisksWhoseNumbersFit`.

**Cost.** None.
