# A queued ROS task was taken with an old `replaces`

Area: orders. Status: fixed.

**Found by** a model reading the bridge.

**How it showed.** A task with `after` and an older id was accepted, against the manual.

**Cause.** Only tasks that start a route had the id weighed.

**Fix.** Each new task has.

**Test.** `DispatchBridgeTest.AQueuedTaskWithAnOlderIdIsRefused`.

**Cost.** None.
