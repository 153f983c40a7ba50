# Status through a watcher exited with 5 when no relay answered

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** The documents give 2 for that.

**Cause:** It tested whether any address had answered, and the watcher had.

**Fix:** It tests whether any relay's state came.

**Test:** `Status.FailsIfAWatcherAnswersAndNoRelayDoes`.

**Cost:** None.
