# One early stamp stalled the robot for a minute and a half

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** After a stamp that was 48 ms ahead, a robot with a 325 ms model drove 0.1 m in 8 s, not 3.9.

**Cause.** The greatest lead was taken off every later stamp, and faded by only 0.5 ms a second.

**Fix.** The lead is the greatest of the last 5 s. Refusing a lone early stamp would not do: a true lead may show
only in the quickest frames.

**Test.** `StampClockTest.TakesAPublishersLeadOffItsStampsUntilItIsNoLongerSeen`.

**Cost.** A lead that shows less than once in 5 s is corrected only part of the time.
