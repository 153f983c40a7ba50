# A parked robot stayed creeping

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** A robot crept in a slow spell and was parked. The warning stood long after the model had
recovered.

**Cause:** Only new plans cleared it, and it was reported in any state.

**Fix:** It is reported only while the robot wants to move.

**Test:** `Cluster.ACameraThatFallsToTwoFramesASecondIsNamedSoon`.

**Cost:** None.
