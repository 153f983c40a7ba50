# An order that was latched after a step back, while the bridge was down, is not obeyed

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A node lifted its hold with a stamp 10 s older than the hold's. The robot stood, and said nothing
of why.

**Cause.** It looks just like a history that was cut short after an old false. Cyclone gives no sequence numbers,
and Fast DDS does not tell its depth.

**Fix.** Only in part: believing it after a wait would let a cut link lift a hold. The robot still stands, but the
bridge now says to publish the order again, which works. A park in the same doubt holds the robot; it used to be
dropped.

**Test.** `RulesTest.AParkThatMayBeOldHistoryHoldsTheRobotUntilThatIsKnown`.

**Cost.** None.
