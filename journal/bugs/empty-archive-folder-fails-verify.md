# A new robot's cut call made the check of an archive fail

**Found by** a model checking a record of robots and their archive under faults.

**How it showed.** A robot's first call ended after its first question. `leash log verify ARCHIVE/*` then exited with 2
until it called again.

**Cause.** The question made the robot's folder. `verify` cannot pass an empty one, whose files may have been deleted.

**Fix.** The folder is made for the first offer of bytes. An archive that is full, or is killed just then, can still
leave it empty.

**Test.** `Archive.ACallThatOnlyAsksLeavesNoEmptyFolder`.

**Cost.** None.
