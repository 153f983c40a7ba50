# A base that ran late and backward passed for bouncing

Area: bases. Status: fixed.

**Found by** a model testing clients and connectors.

**Showed.** The robot backed 0.8 m in 18 s, a little at each retry, and latched no fault.

**Cause.** Any number of runs against the command were excused as bounces.

**Fix.** A run after a blocked start is judged alike in every direction. It is blamed if it is over 16 cm, or if it is
the second and the base has followed no command in between. A robot that really bounced drives up to the obstacle again.
The test of bounces had left that out, and now has it. The cost: a blocked robot that is pulled away without being
parked now latches a fault.

**Test.** `FollowingCheck.ABaseThatActsLateAndBackwardIsBlamedForItsSecondRun`.
