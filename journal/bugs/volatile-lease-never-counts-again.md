# A leased stop node that does not latch stays missed after a pause

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** After a 2 s pause, the robot stands until the node speaks again, as in 0.3.0.

**Cause.** Cyclone takes a lapsed writer for alive only when data comes, and a volatile one has none to send again.

**Fix.** None: it is open, and safe. Reopening readers brings nothing. Restarting DDS would renew the lease, but the
new readers could not know that the last word still stands. The advice now says to speak again, and to latch.

**Test.** None.

**Cost.** None.
