# `log at` blamed a relay that failed only after the stop

Area: logs. Status: fixed.

**Found by** a model attacking the fixes to the log.

**How it showed.** A slow model stopped the robot, the relay was paused 0.3 s later, and the cause read "no relay
answers".

**Cause.** Every hindrance that is found out late had the same 10 s in which to explain a stop.

**Fix.** Each has only as long as finding it out can take: 0.6 s for a silent relay or disk, 1.1 s for the camera or a
turn, and 5 s for what a relay learns from failed calls.

**Test.** `Lease.IsNotEndedByARelayOrCameraThatFailedOnlyAfterIt`.

**Cost.** Within those times, a fault that began just after the lease ended still cannot be told from one that began
just before. The answer lists when each was logged.
