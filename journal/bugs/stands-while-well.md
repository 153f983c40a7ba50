# Every robot stood, and the verdict was well

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** A model began to plan zero speed. Three of three robots stood for 26 s, against a limit of
12, and status exited with 0.

**Cause:** `long_waits` counted only robots in the state `waiting`. One that holds a lease of zeros is
`driving`.

**Fix:** Every robot that wants to move is judged by its wait, and the finding says when plans tell robots to
stay. So that healthy robots raise no alarm, the robot's wait now runs only while it is free to move, and
slower under a very low speed limit. Sparing robots by their speed was rejected: it would spare a model whose
output is noise around zero.

**Test:** `Cluster.AFleetThatIsPlannedToStandIsAFault`, `Cluster.StopsLimitsAndParksAreNoWaitForPlans`.

**Cost:** A robot that keeps its task while it stands at its goal for a minute is now reported: park or hold
it. A robot of 0.3.0 still counts its halts as waiting, so after a long one it is reported until its next
metre.
