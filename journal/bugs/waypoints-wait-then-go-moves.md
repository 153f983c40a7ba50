# Noise moved a robot whose waypoints said "wait, and then go"

**Found by** a model testing the clients and connectors. With 3.5 mm of noise it crept 0.22 m, or turned 262 degrees, in
20 s.

**Cause.** Only a path that stays for 1.2 s counted as still. Otherwise one leg's noise was taken for its pace, and only
the forward half of that drives.

**Fix.** A step waits if the path has by then gone no further than its own noise, and under half as far as the pace that
follows would take it. The noise is measured as the median third difference, so a clean start from rest is not taken for
a wait.

**Test.** `Waypoints.NorOneThatIsToldToWaitBeforeItGoes`, and `ASlowPathIsNotTakenForAWait`.
