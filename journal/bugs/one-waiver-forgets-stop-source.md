# One waiver could forget a stop source for good

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing ROS stops.

**How it showed.** One of a topic's two sources was waived, and then mended. In the next run the other was missing, and
was waived once. After a further restart, the robot drove without it.

**Cause.** The first waiver was saved though it was over, so the next passed for the second.

**Fix.** A waiver is saved only while the robot does without a source.

**Test.** `StopTopicTest.AWaiverWhoseSourceWasMendedMakesNoLaterOneTheSecond`.

**Cost.** None.
