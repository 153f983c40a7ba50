# Retention deleted past a segment that it had to keep

Area: logs. Status: fixed.

**Found by** a model attacking the fixes to the log.

**How it showed.** A sound log read as damaged, with another robot's segment before the gap.

**Cause.** A segment that could not be archived was skipped, and later ones were deleted.

**Fix.** Later ones are still archived, but are deleted only when the disk is short.

**Test.** `Archiving.GoesOnPastAFileThatItCannotSend`.

**Cost.** Until the operator moves that file, as the warning asks, the log grows until 72 hours of room are left.
