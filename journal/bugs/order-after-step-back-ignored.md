# An order that was latched after a step back, while the bridge was down, was not obeyed

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A node lifted its hold with a stamp 10 s older than the hold's, and the robot stood.

**Cause.** Stamps put messages in order, so it looked just like a history that was cut short.

**Fix.** DDS's message numbers put them in order.

**Test.** `RulesTest.AnOrderThatWasLatchedAfterAStepBackIsObeyedAfterARestart`.

**Cost.** None.
