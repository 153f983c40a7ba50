# A slow, leased stop node was taken for a repeater

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** It said false once a second. After a restart or a pause, the robot stood for good.

**Cause.** Its history came as a burst, and words were timed by their arrival.

**Fix.** Words count as repeats only if their stamps are as close as their arrivals. A node that really repeats five
times at 10 Hz and then relies on its lease is still missed, since one that hangs looks the same.

**Test.** `StopTopicTest.ASlowNodesHistoryDoesNotMakeItARepeater`.

**Cost.** None.
