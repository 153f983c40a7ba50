# A cancelled task drove the robot again after a restart

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A command kept repeating a task that a person had cancelled. After the bridge's restart, the robot drove 1.7 m
in 4 s.

**Cause.** Only a replacement marked a task as over in the bridge's saved note.

**Fix.** When a task is done or cancelled, the note marks the start of its route. That also covers tasks with `after`, which the
note does not list.

**Test.** `GiversTest.ATaskThatHasEndedDoesNotStartAgainAfterARestart`,
`DispatchBridgeTest.ARouteThatIsRepeatedRunsNoCancelledTaskAfterARestart`.

**Cost.** After a restart, a dispatcher must give such a route's first task a new id.
