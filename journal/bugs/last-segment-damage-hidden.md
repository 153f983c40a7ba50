# Damage to a boot's last segment passed for a power cut

Area: logs. Status: fixed.

**Found by** the project's own journal, and measured by a model testing the logs.

**How it showed.** 64 of 511 damaged copies of real logs lost commands, and readers exited with 0. An archive also
said nothing of what a dead disk had never sent.

**Cause.** Nothing said how long a boot's last segment should be. A second copy of the length had been rejected as a
second sync for each plan.

**Fix.** The length is noted once, afterwards. At its start a robot syncs the folder's last segment, and writes its
record count and tick into each of its own recaps. An archive writes the same into its manifest. A reader that gets
less reports the loss, and lists no candidates. In an archive, a boot with no clean exit whose successor came from
another disk is reported too.

**Test.** `Damaged.AnywhereInTheLastSegmentOfABootThatHasASuccessor`, `Lifetime.DamageToTheEndOfAnArchiveShows` and
`Lifetime.TheEndThatADeadDiskNeverSentIsNamed`.

**Cost.** Two syncs and a read of 320 kB at each start, and about 80 bytes in each recap. It remains for the newest
boot, for damage that comes before the next start, and between boots of older releases: a spoilt last block is then
byte for byte what a power cut can leave.
