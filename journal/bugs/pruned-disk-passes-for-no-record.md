# After a new disk, drives that were pruned from the archive passed for no record

Area: logs. Status: replaced by [log-verdicts.md](../log-verdicts.md).

**Found by** a model testing the logs.

**How it showed.** With the old disk's segments deleted, `log at` said "no record" of a drive, with exit status 0.

**Cause.** Only an oldest segment with a number over 1 showed that any had been deleted.

**Fix.** So do boots that the manifest lists before it.

**Test.** `LogAt.DrivesThatWerePrunedBeforeANewDisksFirstAreUnknown`.

**Cost.** None.
