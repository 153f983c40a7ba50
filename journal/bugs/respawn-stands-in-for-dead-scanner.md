# One stop node's respawn stood in for another that had died

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** With one of two sources dead on true, each respawn of the other let the robot drive 0.3 m.

**Cause.** A dead node that was not yet missed and its successor counted as two.

**Fix.** Sources count only once they are known to have run side by side, for 0.1 s. A missed source's backlog is no
such proof, which also keeps a respawn during a pause from raising the number needed.

**Test.** `StopTopicTest.ARespawnIsNoSecondSourceThoughItsDeadSelfIsNotYetMissed`,
`ADeadNodesBacklogDoesNotPutItBesideItsSuccessor`.

**Cost.** With two leased sources on one topic, the robot starts a second later.
