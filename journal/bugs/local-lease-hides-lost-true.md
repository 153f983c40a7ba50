# A lease on the robot's computer hid a lost true

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing ROS stops.

**How it showed.** Images filled the socket in a pause of 0.8 s, a best-effort true was dropped, and the robot drove on
for good.

**Cause.** Nothing sends a best-effort word again.

**Fix.** A lease counts only for a reliable publisher.

**Test.** `BridgeTest.ALeaseDoesNotCountForAWordThatIsSentOnlyOnce`.

**Cost.** A best-effort stop node must repeat its word.
