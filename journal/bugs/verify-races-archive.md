# `verify` reported damage in sound folders that were in use

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** 10 of 20 runs on a busy archive, and 1 of 105 on a robot, named segments as missing.

**Cause.** The manifest was read after the listing, one listing was believed, and a segment that retention had just
deleted counted as lost.

**Fix.** The manifest is read first, and a gap counts only if two listings in a row show it. A segment that has
vanished is no damage if the one before it has gone too. An export that is left with a hole by that still says so, and
exits with 1.

**Test.** `Damaged.NotByOldSegmentsThatAreDeletedWhileItIsRead` and `Damaged.NotByAListingThatMissesASegmentOnItsWay`.

**Cost.** Nothing measurable.
