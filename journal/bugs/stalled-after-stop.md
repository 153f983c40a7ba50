# Releasing a local stop gave a false stall

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** For a moment after each 6 s stop, status said that no plan drove any robot, and exited with
5.

**Cause:** The robot's wait ran on while it was halted, and `stalled` took it for a wait for plans.

**Fix:** Halted time is no wait. `stalled` also needs 3 s in a row in which the robot was free to move and no
plan drove it, so a wait from before a hold or stop does not count either.

**Test:** `Cluster.StopsLimitsAndParksAreNoWaitForPlans`.

**Cost:** A stall shows up to 0.9 s later, with the next telemetry.

**Later:** The case still failed now and then on a busy machine. In 14 runs beside busy loops, the one failure was a true
fault: a robot's disk had stalled. Two false ones could be read from the code. A robot that had just attached had no
telemetry, and was judged by its wait alone. A halt whose reason had been lost on the way counted as more than a local stop.
Both now wait for the telemetry: `Verdict.RobotsWhoseTelemetryHasYetToComeAreNoFault`.
