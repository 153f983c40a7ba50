# A pause among 256 restraints could never be lifted

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** `stopPause` read `FINISHED`, and the robot stood.

**Cause.** A full set merged the pause into a restraint that only an id lifts, but no id lifts a pause.

**Fix.** Such a source is never merged. `stopPause` withdraws by source, which also frees a robot that has saved a merged pause.

**Test.** `FullSet.MergesNoRestraintThatOnlyItsOwnerCanLift`.
