# A release that the radio delayed lifted a later stop

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A release was sent into a dead link, and a person then stopped the robot. When the link returned,
the robot drove 3.6 m.

**Cause.** A release's age was ignored.

**Fix.** It is refused unless it was sent after the stop, the fault or the loss began.
[The design](../ros-orders.md#dating-an-order) says how it is dated.

**Test.** `RulesTest.AReleaseLiftsNothingThatBeganAfterItWasSent`.

**Cost.** A console whose clock is behind must wait that long after the stop.
