# The archive confirmed files that it had never synced

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** A backlog was copied into the archive with `cp`. The archive confirmed it, the robot deleted its
own, and a power cut left zeros: 124 of 306 commands survived.

**Cause.** A file that was already there was hashed from the page cache.

**Fix.** Before it hashes any file, the archive syncs it and drops it from the cache. By name and size it now vouches
only for what its manifest lists, which also mends a crash between a segment's rename and its manifest: that boot used
to stay unlisted.

**Test.** `Archiving.SyncsAFileThatWasCopiedByHandBeforeItConfirmsIt` and
`Archiving.ListsEachSegmentWhereverACrashComes`.

**Cost.** Two more syncs in the archive for each confirmation, nearly always of clean files.
