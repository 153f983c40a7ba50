# Robots with a late camera crawled under a green verdict

**Found by:** the developers, and shown again by a model testing status and alerts.

**How it showed:** Cameras of 15 frames a second that were 70 ms late gave 0.31 of 1 m/s. A camera that fell
to 2 frames a second was green for 52 s.

**Cause:** Creeping compared one plan's length with the frame period, which misses plans that never start. It
measured as many plans as the old frame period would have given in 7 s.

**Fix:** A robot also creeps if its relay's best forecast stays under half its speed for a whole window, and
it lacked a plan for a tenth of that time. Either sign alone would be wrong: forecasts err, and turns on a
short pool leave gaps. A window also ends after 7 s and ten plans.

**Test:** `Cluster.ALateCameraIsNamedThoughItIsFast`, `Cluster.ACameraThatFallsToTwoFramesASecondIsNamedSoon`.

**Cost:** None. The fall to 2 frames a second takes 22 s to show, since the robot's own figure for its frame
period follows slowly.
