# A refusal said that the other tasks went on, though all were dropped

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** So it was for an empty instruction with `first`.

**Cause.** The bridge passed on the queue's reason, and then parked the robot.

**Fix.** The bridge refuses that message itself, and says that the robot parks.

**Test.** `DispatchBridgeTest.ARefusalThatParksSaysSo`.
