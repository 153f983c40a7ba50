# Coarse odometry that lost readings latched a false fault

Area: bases. Status: fixed, but for a wrap that a driver averages.

**Found by** a model testing motor bases.

**Showed.** With counts of 3.5 cm and one reading in five lost, 22 of 1,000 simulated stops latched `base_overran` at 10 Hz, and 5 at 50 Hz.

**Cause.** A high reading also stood for the lost one before it, which would have cancelled it.

**Fix.** After a gap of twice the one before, a reading's excess counts for its own half. At 10 Hz such a gap also ends a steady growth. A limiter of 1 m/s² behind such odometry is found as often as before:
in 21 of 25 stops from 0.52 m/s, and in all from 0.56.

**Left.** A mean of five readings turns a wrap into 2 m/s for 0.1 s. Wheels that really lunge so give the same readings, so no rule can pass one and latch on the other: `suites/averaged-wrap-latches-fault`.

**Test.** `FollowingCheck.CoarseCountsThatLoseOneReadingInFiveAreNoFault` and `ALimiterIsFoundThoughOneReadingInFiveIsLost`.
