# A new robot's cut call made the check of an archive fail

Area: logs. Status: fixed.

**Found by** a model checking a record of robots and their archive under faults.

**How it showed.** A robot's first call ended after its first question. `leash log verify ARCHIVE/*` then exited with 2
until it called again.

**Cause.** The question made the robot's folder. `verify` refused an empty one as bad input.

**Fix.** The folder is made for the first offer of bytes. An archive that is full, or is killed just then, can still
leave it empty, so `verify` says that it is empty and passes over it. A folder whose segments were deleted still has its manifest, and fails.

**Test.** `Archive.ACallThatOnlyAsksLeavesNoEmptyFolder`.

**Cost.** None.
