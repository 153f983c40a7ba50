# A stop node that was respawned at once held the robot for good

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the ROS bridge.

**How it showed.** The node crashed after its first false. Its respawn repeated false, and the robot still stood after
35 s, advising to start a node that was running.

**Cause.** A publisher that never became a source was taken to have lived for a second after its last word.

**Fix.** Any publisher that is found after the last word is a successor, as the documents say.

**Test.** `StopTopicTest.ANodeThatCrashesAfterOneWordIsReplacedByItsRespawn`.

**Cost.** Of two nodes that start together on one topic, the slower can pass for the successor of one that dies at once.
