# Short holds turned a fleet with no plans green

Area: status. Status: fixed.

**Found by:** a model testing the fixes to status.

**How it showed:** No robot got a plan. A hold of 0.3 s every 2.3 s changed the verdict from a fault to well.

**Cause:** Each hold restarted the time without a plan, so that a release would not look like a stall.

**Fix:** If the robot's last try failed, a hold or halt only pauses that time. The trouble also stands through
the first 3 s of a hold. A robot that is never free for 3 s in a row, and whose relay knows no cause, still
shows only in `long_waits`.

**Test:** `Cluster.ARobotWhoseTurnsBringNothingIsWithoutPlans`.

**Cost:** None.
