# A slow copy of a driving robot's folder broke P5

**Found by** a model attacking the mark.

**How it showed.** The mark was copied a second after the segment, and so was ahead of it.

**Cause.** Any shortfall against the mark was a loss of records.

**Fix.** If the segment is a copy, the reader says that the copy lacks those ticks, and to take the mark first. The
audit lists that as not checked. `verify` still exits with 1: the copy of a log that has lost its end has the same
bytes.

**Test.** `CopiedLog.OneThatTookTheMarkLastBreaksNoPromise`.

**Cost.** The audit of such a damaged log's copy exits with 0, and says what it could not check.
