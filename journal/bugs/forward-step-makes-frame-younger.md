# A forward step of the wall clock made a frame look younger

Area: cameras. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A camera stamped "now, less the time since exposure". After 15 of 20 steps, the robot started on
a frame over 530 ms old.

**Cause.** A stamp could mean only a moment after the step that began its stretch of the clock.

**Fix.** It may mean any moment since the last message's capture. The earliest meaning still wins.

**Test.** `StampClockTest.AnImageThatIsBackdatedAcrossAStepKeepsItsAge`.

**Cost.** An image that is on its way at a small forward step may look older by that step.
