# After a step back, the robot's own dispatcher was refused for a minute

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the dating of ROS orders.

**How it showed.** Twelve fresh tasks after a park were refused, on one computer.

**Cause.** The node's clock was taken to be as far ahead as before, though the bridge's had made the same step.

**Fix.** Where all nodes are on one computer, a live message is dated by its present clock.

**Test.** `DatingTest.AStepBackAgesNothingThatFollowsIt`.

**Cost.** On a subnet the minute remains, since a step of one clock and a delay look alike.
