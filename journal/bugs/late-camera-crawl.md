# Robots with a late camera crawled under a green verdict

Area: status. Status: fixed.

**Found by:** the developers, and shown again by a model testing status and alerts.

**How it showed:** Cameras of 15 frames a second that were 70 ms late gave 0.31 of 1 m/s. A camera that fell
to 2 frames a second was green for 52 s.

**Cause:** Creeping compared one plan's length with the frame period, which misses plans that never start. It
measured as many plans as the old frame period would have given in 7 s.

**Fix:** On a pool that is not short, a robot also creeps if, for two windows running, it has under 0.4 of its
top speed, lacks a plan for a fifth of the time, and its relay forecasts under half its speed. A window also
ends after 7 s and ten plans. The first attempt left the measured speed out, and gave false alarms: the
forecast was 0.2 to 0.36 for slow boards that drove at 0.59, and 0.13 to 0.19 for the late cameras, which
drove at 0.28.

**Test:** `Cluster.ALateCameraIsNamedThoughItIsFast`, `Cluster.ACameraThatFallsToTwoFramesASecondIsNamedSoon`,
`Odometer.ALowForecastIsCreepingOnlyIfTheRobotIsSlowAndTakesNoTurns`.

**Cost:** None. The fall to 2 frames a second takes 22 s to show, since the robot's own figure for its frame
period follows slowly. On a short pool, only the length of plans is judged.

**Since then.** That rule and its `Odometer` tests were replaced: see [Green needs evidence](../green-needs-evidence.md).
