# A hold that was sent just after DDS restarted was lost

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** An unused address went away. A node said true once, 6 s later, and the robot drove 2.1 m.

**Cause.** The old readers closed after 5 s, before the new ones had found the node. The bridge forgot its publishers at the restart.

**Fix.** The old readers stay for 10 s. Every publisher stays in doubt until it has told the new readers its count. [The design](../ros-counts.md) has the rule.

**Test.** `LossTest.APublisherThatNewReadersNeverFindIsAStop`.
