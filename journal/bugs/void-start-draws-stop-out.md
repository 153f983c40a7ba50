# A plan whose first command was never sent drew a stop out past 300 ms

Area: bases. Status: fixed.

**Found by** a model that drew 200 fleets whose robots freeze as their plans start.

**Showed.** Four of them broke P3 on a base that only knows a timeout, with stops of up to 334 ms.

**Cause.** A freeze made a plan's first command void, so it was not sent. But the guard counted the plan as started. It braked anew from that command's speed, with a new 300 ms.

**Fix.** The motor loop takes that tick's decision back, and the tick counts as skipped. If the base says that a first command was lost, the stop before it keeps its own deadline.
1,500 such fleets then broke no promise.

The audit blamed one of those wrongly, for P5. It traced a frozen write to its plan from the braking wheels' speed, and now does so from the command before.

**Test.** `MotorLoopTest.APlanWhoseFirstCommandIsVoidPutsNoStopOff`, `TimeoutBaseTest.APlanWhoseFirstCommandIsLostGivesAStopNoMoreTime` and
`Bases.ACommandThatMeetsBrakingWheelsStillFollowsFromItsPlan`.

**Cost.** None.
