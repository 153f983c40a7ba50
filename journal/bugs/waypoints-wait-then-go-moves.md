# Noise moved a robot whose waypoints said "wait, and then go"

Area: models. Status: fixed.

**Found by** a model testing the clients and connectors. With 3.5 mm of noise it crept 0.22 m, or turned 262 degrees, in
20 s.

**Cause.** Only a path that stays for 1.2 s counted as still. Otherwise one leg's noise was taken for its pace, and only
the forward half of that drives.

**Fix.** A step waits if by its end, or by 0.5 s, the path has gone no further than its own noise, and under a quarter
as far as a steady acceleration toward what follows. The noise is measured as the median third difference.

**What failed.** The first fix compared with a steady pace. A reviewing model showed that a start at 0.12 m/s² with 2 mm
of noise then never began. A smaller allowance for noise let waits creep again.

**Test.** `Waypoints.NorOneThatIsToldToWaitBeforeItGoes`, `AGentleStartIsNotTakenForAWait` and
`ASlowPathIsNotTakenForAWait`.
