# After a short pause, the robot set off on a dead stop node's words

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** The node was killed during a pause of 0.47 s. A plan drove 1.24 s after its death.

**Cause.** A word was dated by when it was read, and the pause passed for the node's own gap.

**Fix.** A word from the robot's computer has its sender's date. So has odometry's pulse. The last plan now drives 0.44 s after the death.

**Test.** `StopTopicTest.AWordThatWaitedInASocketCountsFromWhenItWasSent`.
