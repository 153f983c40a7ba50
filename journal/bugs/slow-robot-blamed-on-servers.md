# One slow robot made status call every server too slow

Area: blame. Status: fixed.

**Found by** a model testing slow and lossy paths.

**How it showed.** The only robot had a round trip of 500 ms. Status said FAULT, 2 of 2 servers too slow, and still did
once the robot had parked.

**Cause.** Any three late calls in a row were shown, however little time they had been given.

**Fix.** Each failure has one cause: the robot, the path or the model. Only the last two are shown. Leaving the robot's
out of the breaker too was tried first. A fleet that filled each relay's path then moved back and forth. So the breaker
weighs calls as it did.

**Test.** `Blame.ARobotWhoseFramesLeaveNoTimeMakesNoServerSlow`.
