# A camera stayed refused after a small step of its clock

Area: cameras. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A camera's clock was 58 ms ahead, and was stepped right. The robot never drove again.

**Cause.** Only a stamp before the last one counted as a step. A step of less than a period gives none.

**Fix.** A delay leaves the gaps between stamps as they were, and a step shortens one. So a gap that is short by most of the lead
counts too. As before, the lead must fall at that very stamp, and is back if it shows again within 5 s.

**Test.** `StampClockTest.AStepOfLessThanAPeriodEndsAGreatLeadButADelayOfThatSizeDoesNot`.

**Cost.** A node must still be restarted if its clock is slewed, or if the message at the step is lost. Both look like a delay.
