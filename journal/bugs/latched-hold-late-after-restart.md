# A hold did not keep the robot still across a restart

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** The robot drove up to 1.6 m before the node that held it was found.

**Cause.** The hold was not saved, and the robot could start before discovery had ended.

**Fix.** The hold is saved as `held`. For orders that were given while the bridge was down, the robot waits out one
period of discovery.

**Test.** `BridgeTest.AHoldOutlastsARestartThoughAnotherNodeLatchedFalseBefore`,
`RulesTest.TheRobotWaitsForOrdersAfterAStartAPauseOrNewReaders`.

**Cost.** The robot stands for 5 s after each start, restart of DDS or pause of over a second.
