# One infinite odometry reading latched a false base fault

Area: bases. Status: fixed.

**Found by** a model trying public bug reports.

**Showed.** One reading of infinite speed, from sound wheels, halted the robot until a person cleared it.

**Cause.** Only NaN was dropped. Infinity was clamped to 2,000 m/s, and summed.

**Fix.** A reading over 20 m/s or 100 rad/s cannot be judged, as NaN cannot. One does nothing, and a second of them
[halts the robot](old-odometry-stamps-disable-check.md).

**Test.** `FollowingCheck.OneImpossibleReadingIsNoFaultOfTheBase`.

**Cost.** None.
