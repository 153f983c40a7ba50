# An order that waited in a queue for over 5 s lifted a later hold or stop

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A radio stalled for 6.5 s with a false or a release in its queue. The robot was held meanwhile, and
then drove 3.8 m.

**Cause.** A best-effort message with an old stamp was taken for a fresh one from a wrong clock.

**Fix.** On a subnet, a message is as old as its stamp, but no older than the discovery of its node. See [the
design](../ros-orders.md#dating-an-order).

**Test.** `DatingTest.NoClockHidesTheWaitInAQueue`, and the random histories.

**Cost.** A long-lived node whose clock is behind must wait that long before it can undo another's order.
