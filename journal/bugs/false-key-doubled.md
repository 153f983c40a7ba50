# A relay's pause and a restart gave a false doubled key

Area: keys. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** Robots restarted while their relay was frozen. For 30 s the watcher said that two robots
used each key.

**Cause:** The thawed relay read the dead boots' last heartbeats as new, and the watcher took one such report
for proof.

**Fix:** Both boots must be seen to run on after the other began, by their ticks and in separate reports, or
one relay must list them by turns.

**Test:** `Verdict.AThawedRelaysOldHeartbeatsAreNoSecondRobot`.

**Cost:** None.
