# Pruning an archive after a restore and a swap read as damage

Area: logs. Status: fixed.

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** A boot that was listed late was "archived, and missing" once it was the oldest and had been deleted.
A folder with no segment left made `verify` exit with 2.

**Cause.** Such a boot had to go on from a deleted boot's last segment, and after a restore it goes on from the middle.

**Fix.** Any deleted number will do, since its time already shows that it is the oldest. A folder with only its manifest
gives 1, and says what to do.

**Test.** `ReplacedDisk.ABootThatWentOnFromARestoredBootsMiddleIsPrunedThoughItWasListedLate` and
`LogAt.AnArchivesFolderWithNoSegmentLeftIsNoBadInput`.

**Cost.** None.
