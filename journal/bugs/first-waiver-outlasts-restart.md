# One `without` could outlast a restart

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** One of two sources failed to come up at a start. After one `without` and another restart, the
robot drove without it.

**Cause.** Any waiver of a source that had not been seen since the start forgot it.

**Fix.** Only a second waiver, after a restart, does.

**Test.** `StopTopicTest.AFirstWaiverEndsAtARestartThoughItsSourceWasLostBeforeTheLast`.

**Cost.** None.
