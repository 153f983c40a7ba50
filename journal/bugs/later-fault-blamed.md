# `log at` blamed a stop on a fault that began just after it

Area: logs. Status: fixed.

**Found by** a model attacking the logs' fixes.

**How it showed.** A lease ran out, the disk filled 40 ms later, and the disk was given as the cause.

**Cause.** Faults take time to notice, so any that was logged within that time was taken to have begun before.

**Fix.** A silent camera or a bad disk is logged with the tick from which it was awaited, and is the cause only if that
was before the lease's end. A robot cannot know when a relay's trouble began, so the answer says when it was seen, and
that the log cannot tell.

**Test.** `At.DoesNotBlameADiskThatFilledJustAfterTheLease` and `Lease.IsNotEndedByARelayOrCameraThatFailedOnlyAfterIt`.

**Cost.** Some true causes are now given as uncertain.
