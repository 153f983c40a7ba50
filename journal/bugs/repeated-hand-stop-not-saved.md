# A stop by hand that repeated was not saved

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** With `ros2 topic pub -r 10 ... true` running, a reboot lost the stop.

**Cause.** A watched publisher was trusted to tell the next bridge itself.

**Fix.** Every true from a publisher that is no source is saved, with its GUID. That publisher's own false clears
it.

**Test.** `StopTopicTest.NoReleaseUndoesALiveTrue`,
`RandomHistories.TheRobotDrivesOnlyWithEverySourceAndNoStopByHand`.

**Cost.** A stop node that starts with its button pressed, and is switched off before it ever says false, leaves a
stop to release.
