# A leased stop node that does not latch stays missed after a pause

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** After a 2 s pause, the robot stands until the node speaks again, as in 0.3.0.

**Cause.** Cyclone takes a lapsed writer for alive only when data comes, and a volatile one has none to send again.

**What was tried.** Reopening readers brings nothing. Making up an empty copy of the publisher's first
message did renew the lease, on both middlewares, and was undone. After a pause of 13 s the node has given the bridge
up, and keeps no true that it says meanwhile, so the robot drove through a pressed stop. The copy also swallowed a first
word that was yet to come. A lease that has lapsed says nothing of the word: only the node can say that again.

**Fix.** A lease no longer counts, and the robot says that the node must repeat.

**Test.** `tests/real/ros/test_stop_nodes.py`.

**Cost.** None.
