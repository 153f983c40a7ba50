# A hold from a node that started during a pause was lost

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** The node said true once, while the bridge was paused for 6.5 s. The robot then drove 2.7 m.

**Cause.** Only publishers that were known at the pause's end were doubted.

**Fix.** Every publisher starts out in doubt. Its heartbeat shows the message that never came. [The design](../ros-counts.md) has the rule.

**Test.** `LossTest.ANewPublisherHoldsTheRobotUntilItHasToldItsCount`.
