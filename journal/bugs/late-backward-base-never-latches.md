# A base that ran late and backward passed for bouncing

Area: bases. Status: fixed.

**Found by** a model testing clients and connectors.

**Showed.** The robot backed 0.8 m in 18 s, a little at each retry, and latched no fault.

**Cause.** Any number of runs against the command were excused as bounces.

**Fix.** A run after a blocked start is judged alike in every direction. It is blamed if it is over 16 cm, or if the
robot has been blocked at places over 6 cm apart without following a command in between. The test of bounces had let its
robot back 60 cm from its obstacle, and now rolls it back each time. The cost: a robot that is pulled away within 3 s of
being blocked latches a fault, even if it was parked. A first attempt blamed every second bounce. Another model showed
that it halted sound robots on a slope, and at `lag_ms = 450`.

**Test.** `FollowingCheck.ABaseThatActsLateAndBackwardIsBlamedForItsSecondRun` and
`ARobotMayBounceBackFromEachBlockedStart`.
