# Old falses from a radio's queue drove a robot through its stop

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing ROS stops.

**How it showed.** Behind a queue of 3 s, the robot kept its speed for that long after the press, or started from rest.

**Cause.** A repeating source was timed by its words' arrival.

**Fix.** It is missed 0.9 s after its last word left. That is its stamp, but no earlier than the ping before it, nor
over 1 s later. Pings alone would stop robots on a lossy radio, and stamps alone for a clock that is behind. [A later
fix](wrong-clock-hides-stop-nodes-queue.md) took the clock's setting out of that.

**Test.** `StopTopicTest.FalsesThatComeOutOfAQueueKeepNoSourceWatched`,
`DatingTest.AWordIsCurrentUnlessItWaitedWhateverItsClockSays`.

**Cost.** The robot also stands once its pings to a stop node have failed for 1.9 s.
