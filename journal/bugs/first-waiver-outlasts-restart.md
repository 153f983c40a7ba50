# One `without` could outlast a restart

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** One of two sources failed to come up at a start. After one `without` and another restart, the
robot drove without it.

**Cause.** Any waiver of a source that had not been seen since the start forgot it.

**Fix.** Only a second waiver, after a restart, does.

**Test.** `StopTopicTest.AFirstWaiverEndsAtARestartThoughItsSourceWasLostBeforeTheLast`.

**Cost.** None.

**Later.** With a scanner and a bumper on one topic, a first waiver of the scanner still passed for the second of the bumper, and the
robot drove with no scanner. Nodes may no longer share a topic, and no waiver is saved (`tests/real/ros/test_stop_nodes.py`).
